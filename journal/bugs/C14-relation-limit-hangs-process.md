# C14: one device with over 1,024 relations hung all devices of its process

**Found by** a model reviewing release 0.1.0.

**How it showed.** Another device's call hung for good on a healthy cluster, with no message.

**Cause.** The recorders answered a permanent limit as "busy", and the device's backlog filled the memory that all share.

**Fix.** The agent counts an incarnation's relations, and throws at the call. One replica over the limit still only withholds its vote, since replicas may count differently, but once too few are left the entry is refused for good, so `record` and older agents are told.
For any other reason that a device may be stuck, a stream that holds nothing may always add one entry under `BLOCK`.

**Test.** `AcceptanceTest#whatTheRecordersWouldRefuseThrowsAtTheCall`, `RefusalTest#aRelationTooManyIsRefusedForGoodAndNamed` and `LedgerTest#aDeviceWhoseRecordersAreStuckDoesNotHangTheOthers`.

**Cost.** A new field, `Refusal.over_limit`. Memory can pass its limit by one entry for each stream.
