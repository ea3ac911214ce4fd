# N47: ARP that broke by a link, by a group or during an outage was still `no_fault`

**Found by** a model testing the fixes to the adapters. It is what the fix of N45 left.

**How it showed.** Servers that had not talked lately lost every ping, and the answer was a complete `no_fault`.

**Cause.** Lost probes were taken to mean that their hosts had forgotten their neighbours. And only changes of ARP's flows counted, not those of their ports and groups.

**Still open.** `BlindSpotsTest.probesThatWereLostHaveNotThereforeForgottenTheirNeighbours` is expected to fail.
