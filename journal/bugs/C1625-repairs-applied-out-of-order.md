# C1625: two repairs that are applied in the other order than saved leave no cause (open)

**Found by** a model testing the fix of [C1403](C1403-half-applied-repairs-on-real-routers.md) on real FRR, in 2 of 2 fabrics. 183c517 has it too.

**How it showed.** Both spines had a blackhole. Their removals were saved 3 s apart, and applied in the other order. 80 s after the pings were back, the answer was still `in_flight`, with no cause.

**Cause,** by reading. `BeforeRepairs.asHeardFromOutside` gives up, since the second repair altered the loss after the first was saved. The last moment is then searched, which has a saved, unapplied repair.

**Not fixed, and not tried,** for lack of time.

**Test.** Its script in checks/known-bugs is expected to fail.
