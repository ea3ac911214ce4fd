# C6725: recording in a Python signal handler stopped the device

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** The cluster refused a line, since two were out of order.

**Cause.** The lock is reentrant, so the handler ran between numbering a record and queueing it.

**Fix.** One step checks the number and queues the record. An interrupted call finds its number taken, and tries the next.

**Test.** `LossTest.test_a_signal_handler_records_inside_another_call`.

**Cost.** The first fix caused [L7151](L7151-close-in-a-handler-lost-records.md). The fix relies on CPython running no handler inside that one step.
