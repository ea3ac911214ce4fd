# W6731: Python's `close()` vouched for its own wait

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** `close()` waited for a node, and the program counted nothing meanwhile. A complete `unexplained` about packets that were delivered, for good. One run under faults met it unaided.

**Cause.** The last marks were dated when they were sent. The Java agent did the same.

**Fix.** Both fix their last marks at the call.

**Test.** `MarksTest.test_no_mark_passes_the_call_of_close`, and `HandedOverTest.noMarkPassesTheCallOfClose`.

**Cost.** None.
