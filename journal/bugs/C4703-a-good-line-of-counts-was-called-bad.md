# C4703: a good line of counts was called bad

**Found by** [the same trial as W4702](../runs/rejoining-classes-and-counts-under-faults.md). Of three lines the third was a day ahead. The reply named the first as bad, and none was saved. A writer that leaves out the named line loses good counts.

**Cause.** A device's lines make one batch, which is refused whole. `CountsLoader` named the batch's first line.

**Fix.** It names the line of the refused seq, and sends those before it again, as `RecordLoader` does.

**Test.** `python/test_fabricwise.py`, `CountsTest`.
