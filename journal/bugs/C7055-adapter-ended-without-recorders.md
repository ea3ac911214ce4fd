# C7055: an adapter ended if the recorders were away at its start

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** `adapter openflow` and `adapter sflow` exited after 60 s, with their spools unsent.

**Cause.** They, and `adapter frr`, need the cluster before their loops begin, and only the loops tried again.

**Fix.** The first start is repeated for as long as the recorders do not answer. The sFlow adapter also left its socket open when it failed so.

**Test.** `InventoryFileTest.theFirstStartWaitsForTheRecorders`.

**Cost.** An adapter that is given the wrong cluster waits, and says so every minute.
