# L6721: a spool that a restored cluster refused was deleted

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** A spool held the only copy of the last edits. The restored cluster lacked the records before them, and refused it. The adapter deleted it.

**Cause.** A hole, a refusal and a successor all ended in `Outbox.stop`, which released the runs.

**Fix.** Stopping a stream leaves its files. See [only an acknowledgement](../decisions/what-frees-a-spool.md).

**Test.** `SpoolKeepingTest.aClusterThatLacksTheEarlierRecordsDoesNotCostTheSpool` and `recordsThatAreRefusedWhileTheirDeviceRunsStay`.

**Cost.** Refused records take up the spool's room until its files are deleted, and each start warns of them.

**What is left.** Nothing sends them to the restored cluster. Its hole was acknowledged once, so filling it would give an id two contents.
