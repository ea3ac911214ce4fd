# W118: a failure was named as its own repair

**Found by** a model testing the answers, as a lead.

**How it showed.** A link failed during a small loss, and rerouting took 10 s. The failure was both the cause and the repair, and the loss was described as it had been before the failure: 0.4%, not half.

**Cause.** `Spell.ending` took a failure for rerouting only if it had begun the whole spell. Otherwise its first effect counted as that of a repair.

**Fix.** It is rerouting also if it began the leak that lasted longest. The spell is then described from that failure's loss on.

**Test.** `BesideReroutingTest.aFailureThatJoinedASpellIsNotItsOwnRepair`. Its history was seen to give that answer in a script.

**Cost.** None.
