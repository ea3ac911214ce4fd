# C6923: `check` refused a blank line after a hunk

**Found by** a model that gave `check` what git and diff really print. `git log -p`, and `format-patch` with `--no-signature` or `--base`, were malformed.

**Cause.** JGit counted the blank line into the hunk.

**Fix.** A hunk ends where its counts say. A changed line right after that is refused, so that wrong counts hide nothing.

**Test.** `ConfigPatchTest.aHunkEndsWhereItsCountsSay`.
