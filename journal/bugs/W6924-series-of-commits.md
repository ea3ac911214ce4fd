# W6924: `check` misjudged a series of commits

**Found by** a model that gave `check` what git and diff really print. One commit added a bad line, and the next corrected it. Loss was predicted.

**Cause.** Each commit was laid over the recorded file, and not over the commit before.

**Fix.** A patch that edits one file twice is refused, with the advice to use `git diff`. Composing the commits would need their order, which `git log` and `format-patch` give oppositely.

**Test.** `CheckDiffTest.aFileIsEditedOnce`.
