# A new rack's probes were all called lost

**Found by** a model testing the clients and adapters.

**How it showed.** Until the old racks' probes were restarted, the new rack had a complete, total, observed loss.

**Cause.** A probe counted only senders in the inventory that it had read.

**Fix.** It counts any rack's, and follows the file. Each probe also records the addresses and ports that it goes by, and an answer that rests on
probes is incomplete unless those are the inventory's.

**Tests.** `ProberTest.probesFromARackThatItDoesNotKnowYetAreCounted`, `BlindSpotsTest.probesThatWentByAnotherInventoryShowNoLoss`.

**Cost.** One record for each rack on each probe's device, and eight reads for a question.
