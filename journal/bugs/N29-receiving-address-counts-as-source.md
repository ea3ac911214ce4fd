# A probe's last address counted as a source

**Found by** a model testing the clients and adapters.

**How it showed.** A fault for the senders around it was a complete `no_fault`.

**Cause.** That address only receives, which the inventory's records did not say.

**Fix.** They say so, from the same code that opens the sockets, and diagnosis leaves it out.

**Tests.** `BlindSpotsTest.anAddressThatOnlyReceivesProbesNothing`.

**Cost.** None.
