# C6920: `check` could not find a file in a large repository

**Found by** a model that gave `check` what git and diff really print. Among 130 files of 200 lines, a watched one was "no watched file".

**Cause.** The reply about a line's neighbours stood in for the whole file. It reads a device's last 20,000 records, and the command ignored that it was cut short.

**Fix.** A whole file is read from all of the incarnation, oldest first, keeping only its own lines (`WholeFile`). What that lacks makes the check incomplete. Reading by key was no option, since FRR's tuples do not have their file in the key.

**Test.** `ListsDuringRestartsTest.aWholeFileIsFoundBelowAnyNumberOfOthers`.

**Cost.** The time grows with the repository's records since its adapter started. Over ten million are `too_large`.
