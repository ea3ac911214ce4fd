# C6922: `check` misread a quoted name

**Found by** a model that gave `check` what git and diff really print. A quoted path with a space was "no watched file".

**Cause.** JGit does not unquote a name that a tab follows.

**Fix.** The name ends at the tab, and is then unquoted.

**Test.** `ConfigPatchTest.aFileGoesByItsWholePath`.
