# K2: an export that was paged without `began` could hold an entry without its removal

**Found by** a model reading the manual.

**How it showed.** A sweep between two pages forgot an entry and its removal. The export did not say so, and a copy showed the entry as live.

**Cause.** Only a caller that passed `began` on was protected ([L52](L52-export-during-a-sweep.md)).

**Fix.** For any other caller the time travels in `next` (`ExportCursor`). That still has the form of a record's id, since the commands of earlier releases parse it.

**Tests.** `BulkAfterSweepsTest.anExportEndsWhereASweepMayHaveTakenTheRemovalOfAnEntryThatItGave`, now with and without `began`.

**Cost.** The commands of 0.1.0 and 8018822 get the protection too.

**What failed, and what is left.** Remembering the time on the node was rejected on paper, since pages may come from any node. Ending every such export at a forgotten entry would have made large switches impossible to page.
