# W177: with clocks that differ, a repaired loss was described by its remnant

**Found by** a model that ran the checker of random histories on unused seeds (5016, `skew`).

**How it showed.** A loss of 78% that had been repaired was given as a loop of 11%, in a complete answer with the right cause.

**Cause.** A spell that is over is described as it was before its repair first took effect. That effect was looked for only from the repair's own time, and a switch with a slow clock dates it earlier.

**Fix.** It is looked for from 3 s before. It must still descend from the repair.

**Test.** `UnseenEffectsTest.aRepairThatASlowClockDatesEarlyLeavesTheWholeLossDescribed`, seen to fail first.

**Cost.** The changes on the path in those 3 s are followed to their origins.
