# C61: an export of thousands of incarnations was slow to record and to read

**Found by** a model reading the fix to [L59](L59-later-export-expires-the-copy.md).

**How it showed.** An export of 3,000 incarnations, each with an `expired` line, took 56 s to record again on a busy machine, where it had taken 4 s.

**Cause.** Each read of the device walked all its incarnations for each stretch that had expired. And the loader made one such read for each incarnation, and held hundreds of the results at once.

**Fix.** One walk serves all the stretches, and the loader reads each device once. The same export then took 8 s.

**Test.** `ExportedPastsTest`.

**Cost.** None.
