# L1200: a freed incarnation's ids took other content through a node that had yet to free it

**Found by** a model testing the core. It is the rest of L43 and L1113.

**How it showed.** One of three nodes was refilled, or down for 12 s, so the other two freed an old incarnation first. Other content for its ids, sent to that node, was stored by the two: 400 of 500 ids.
A complete `explain` then named an innocent config line.

**Cause.** Only the coordinator looked for freed incarnations, and at one replica. To an acceptor a freed stream was a new one.

**Fix.** A replica writes no writer's batch of changes to an incarnation of which its own stubs list more than it holds. That is decided on the thread that frees, so it also closes the race that L1113 left, and it holds for agents too.
The replica only withholds its vote. A peer that still has the stubs takes the batch for a resend, as for any swept id, and the stubs are copied back.

**Not taken.**
- A final refusal. The peer may have written the batch's later mark, and would spread what had been refused.
- Acknowledging it as a resend. The list also names incarnations that stay, so a replica that is only behind would acknowledge a conflict.
- Applying the rule to a peer's tail, which may have been acknowledged. The round that locks one met it all the same: [C1517](C1517-failed-write-of-a-freed-incarnation-stops-sweeps.md).

**Test.** `FreedIdsTest`, which showed the other content without the fix.

**Cost.** Such a request is told to try again until the stubs are back. An agent that sends a freed incarnation from its first record was told so for good, once no replica had it: [C1461](C1461-freed-incarnation-is-busy-for-good.md).
A batch for an incarnation between a device's first and last walks the device's streams. Not timed.

**What is left.** Stubs list only streams of changes, so a freed stream of counts or packets can still be begun again. Two nodes of an earlier release can still outvote the rule. Neither is shown by a test.
