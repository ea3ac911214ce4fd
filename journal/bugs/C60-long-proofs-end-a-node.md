# C60: many long proofs at once ended a node

**Found by** the promise check, in `heaps`.

**How it showed.** Sixteen `explain` requests for chains of 20,000 causes, on a node with 192 MiB of heap, ended it with an `OutOfMemoryError`.

**Cause.** Only the records that a question reads were charged to it. `WorkingMemory` was asked by traces and replays, but not by the walk over a record's ancestors, nor while the reply was written.
The vertices take several times the heap of their records, and the JSON was held three times over.

**Fix.** `Ancestry` checks the working memory as it grows, which also covers the proof of `why`. The replies of the heavy routes are written in pieces of 64 KiB, with a check after each (`LargeReply`).
Fewer threads for `explain` would only have moved the limit: one record's JSON can be six times its size, and a reply stays on the heap until it has been read.

**Test.** `LimitsTest.manyOfTheLongestProofsAtOnce`. Wide proofs, citations by key, large values and slow readers were tried on a real node, 32 at once.

**Cost.** On a tight heap, large proofs and exports start again and take turns. One that does not fit alone gets status 503.
