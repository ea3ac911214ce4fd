# N34: a line under a new heading kept its old author

**Found by** a model reviewing release 0.1.0.

**How it showed.** One commit turned `interface a` into `interface b`, above a `shutdown`. The new `shutdown` of `b` was put down to whoever had once shut `a`, with that old revision.

**Cause.** The author came from `git blame`, which knows a line by its text alone.

**Fix.** If blame gives a commit from before the step that changed the tuple, the step is named instead. After a forced push that is nobody.

**Test.** `ConfigWatcherTest.aLineThatComesUnderANewHeadingIsPutDownToWhoeverWroteThat`.

**Cost.** The lines of a file that is renamed are put down to whoever renamed it. The first reading of a repository still goes by blame alone.
