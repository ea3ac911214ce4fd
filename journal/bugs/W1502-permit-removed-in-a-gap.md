# W1502: a permit that was removed in a gap gave a complete `never_worked`

**Found by** a model testing allow-lists and gaps. 8d13d32 has it too.

**How it showed.** A default deny dropped a trickle. Its switch's agent was away from second 20 to 25, and a permit in use was removed at 22. The answer was a complete `never_worked` that named the deny alone.

**Cause.** The gap kept the standing outage from being set apart, so both were one spell, dated by the older. A restatement leaves no record of what went, and the deny explained all the loss.

**Fix.** If a dated spell spread in a gap to packets that had been delivered, the answer lacks that gap (`Triggers.hidingGrowth`).
The first form also applied where `began` is null already, which made `aLossMayHaveBegunSoonerOnAnotherPath` incomplete.

**Test.** `UnheardSwitchesTest.aStandingDiscardDoesNotExplainWhatFellToItInAGap`.

**Cost.** Such an answer is incomplete even if it names the change that was made in the gap. It still describes both outages as one.
