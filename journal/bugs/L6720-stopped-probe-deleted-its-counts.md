# L6720: a probe that was stopped in an outage deleted its spooled counts

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** As [L6450](L6450-stopped-adapter-deleted-its-spool.md), with `adapter probe`.

**Cause.** `EndedDevices` spared a device whose changes were unsaved, and did not look at its counts.

**Fix.** That judgement is deleted. Every connection ends with `Device.end`, which loses nothing. The labs' probes now close their agent, where they aborted it.

**Test.** `SpoolKeepingTest.anEndedDeviceIsSentBesideItsSuccessor`.

**Cost.** An adapter no longer waits for its last incarnation to be saved before it begins the next. Until that arrives, its time is a gap.
