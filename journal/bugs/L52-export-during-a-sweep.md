# L52: an export could hold an entry without its removal

**Found by** a model reading the export's code, after [L40](L40-backup-during-a-sweep.md). A model testing the operator's tools then showed it on real nodes, with a slow reader.

**How it showed.** A switch's entry was on an early page. Sweeps then forgot it, and a later page had an `expired` line for its removal, and the progress line. Recorded elsewhere, that shows the entry as live.

**Cause.** Pages come from any replica, at any time. Of every other key the last version stays, so only forgotten entries are at risk.

**Fix.** A removal is now forgotten only once no replica has the entry: a round first finishes what earlier ones left undone. So only a sweep that begins during the export can do harm. Stubs say when they were made,
and each page is told when the export began. At a younger stub of a device that forgets entries, a first page is read again. A later one ends the export as `unreachable`, with no progress line, since what was printed cannot be taken back.

Keeping to one replica and making its sweep wait, as a backup does, would let any reader hold up retention, and needs a new kind of read between the nodes.

**Tests.** `BulkAfterSweepsTest.anExportEndsWhereASweepMayHaveTakenTheRemovalOfAnEntryThatItGave`. It was not run without the fix, since it uses the new parameter. The order within a round has no test of its own.

**Cost.** An export of a switch that a sweep overtakes must be run again. A round reads such switches' swept blocks once more; not measured. The API has a new parameter, `began`. A program that does not pass it is protected within each page only.
