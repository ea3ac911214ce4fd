# C1402: a slow session left a repaired loss `in_flight`

**Found by** the model that fixed [C1400](C1400-a-passing-difference-taken-for-a-repair.md), with random timings of two failed links in virtual time. 183c517 has it too.

**How it showed.** `in_flight` for good: 7 of 1,000.

**Cause.** The slow session was only `possible`, and one repair was known, so nothing went further back.

**Fix.** An `in_flight` last moment is itself a reason to go back.

**Test.** `JointRepairsTest.bothAreNamedIfASlowSessionComesUpJustAfterTheOtherRepair` failed before.

**Cost.** [C1400](C1400-a-passing-difference-taken-for-a-repair.md)'s.
