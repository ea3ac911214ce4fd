# C57: a later export of a switch timed out where an earlier one was recorded

**Found by** a model testing the fix to [L54](L54-later-export-is-refused.md), which caused it.

**How it showed.** With 60,000 forgotten routes, `record` gave up after 83 s.

**Cause.** Each held entry was checked with a round of its own between the nodes.

**Fix.** A batch reads a relation's live entries once. Only if they do not fit into memory does it go key by key.

**Tests.** `LoneNodeTest.anExportIsRecordedOnTopOfOneThatHadExpiredMoreOrLess` checks the outcomes. Only the original case shows the time.

**Cost.** None.
