# L61: an export trusted one replica's extent for another's records

**Found by** a model checking whether [L52](L52-export-during-a-sweep.md) and [L54](L54-later-export-is-refused.md) leave a way to an entry without its removal.

**How it showed.** In two ways. With the extent from an unswept replica, `expired` lines said that nothing was forgotten, so a copy took them over an entry that was live there.
With the extent from a swept one, a freed incarnation was left out, and the export exited 0.

**Cause.** Each read may go to another replica, and a sweep may come between two.

**Fix.** A line says what its own stubs forgot, too. An export that passes over an absent incarnation below the floor is incomplete.

**Tests.** `BulkAfterSweepsTest.evenIfItsExtentCameFromAReplicaThatHadYetToForget` and `anExportThatPassesOverAFreedIncarnation*`, seen to fail.

**Cost.** None.
