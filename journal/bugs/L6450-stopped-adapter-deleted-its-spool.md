# L6450: an adapter that was stopped in an outage deleted its spool

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** The recorders were away, the adapter had spooled its records, and it was stopped. Its spool was then empty.

**Cause.** `Agent.endDevices` abandoned each device, and abandoning released its spooled runs. Every adapter that reads an inventory ends so.

**Fix.** A device that ends hands its three streams to the agent, which goes on sending and spooling them. See [only an acknowledgement](../decisions/what-frees-a-spool.md).

**Test.** `SpoolKeepingTest.theNextProcessSendsAllThatEndedDevicesHad`, and `SpoolFaultsTest`.

**Cost.** None.
