# L6722: a forked Python worker's records vanished

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** The worker got an id, and nothing was saved. The parent used that id again, and `why` said no fault.

**Cause.** A fork copies the queue, and not the thread that sends it.

**Fix.** Every call checks the process id before it takes the lock, and raises in another process.

**Test.** `LossTest.test_a_forked_process_is_refused`.

**Cost.** A system call for each record. A worker needs its own `Recorder` and devices.
