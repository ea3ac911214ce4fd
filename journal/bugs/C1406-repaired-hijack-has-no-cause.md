# C1406: a repaired hijack had no cause

**Found by** the model that found [C1403](C1403-half-applied-repairs-on-real-routers.md), in the same runs. 183c517 has it too.

**How it showed.** A repaired hijack had no cause: `too_large` or `in_flight`.

**Cause.** Another file was saved while the repair spread. So the adapter credited nothing with the last route's going, and no repair was known.

**Fix.** Rule 3 of [C1403](C1403-half-applied-repairs-on-real-routers.md): the changes that were taken back in the loss's last 5 s count as its repair.

**Test.** `FabricTest.aHijackIsNamedThoughAnotherLineIsSavedWhileItsRepairSpreads` failed before.

**Cost.** The loss is described by its last remnant, a loop, and no repair is shown.
