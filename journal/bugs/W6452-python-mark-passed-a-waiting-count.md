# W6452: Python marked a second complete while its count waited for room

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** A complete `unexplained` about packets that were delivered, and later a gap.

**Cause.** The sender closed seconds by the clock.

**Fix.** A wait inside the module holds the watermark. See [what a mark may pass](../decisions/what-a-mark-may-pass.md).

**Test.** `MarksTest.test_no_mark_passes_a_count_that_waits_for_room`, and the one after it.

**Cost.** One thread's long `flush` holds back the counts of all its recorder's devices.
