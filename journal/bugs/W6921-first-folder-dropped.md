# W6921: `check` dropped the first folder of a name

**Found by** a model that gave `check` what git and diff really print. With `--no-prefix`, staging/leaf-0.conf was judged as the live leaf-0.conf. With `diff -u`, leaf-2/net.conf was not found.

**Cause.** JGit takes every first folder for git's prefix.

**Fix.** Names come from the raw header lines (`DiffPaths`). A prefix is dropped only if the two sides differ in it. The longest name is tried first.

**Test.** `ConfigPatchTest.aFileGoesByItsWholePath`, `gitsPrefixesAreNoPartOfIt`.

**Cost.** JGit's reader of diffs is replaced by one of about the size of the code that had guarded it.
