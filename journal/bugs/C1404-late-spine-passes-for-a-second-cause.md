# C1404: a spine that was heard late left a repaired loss `in_flight`

**Found by** the model that found [C1403](C1403-half-applied-repairs-on-real-routers.md), in the same runs. 183c517 has it too.

**How it showed.** A removed `network` was repaired, and the answer stayed `in_flight`.

**Cause.** One spine was heard late, so the leaf's route went unexplained. With the repair half applied, that entry passed for a second cause.

**Fix.** Rule 1 of [C1403](C1403-half-applied-repairs-on-real-routers.md): an ended loss is first searched before its repair.

**Test.** `FabricTest.aRouteThatWentBeforeItsSpineWasHeardIsNoSecondCauseOnceRepaired` failed before.

**Cost.** [C1403](C1403-half-applied-repairs-on-real-routers.md)'s.
