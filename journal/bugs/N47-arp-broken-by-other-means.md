# N47: ARP that broke by a link, by a group or during an outage was still `no_fault`

**Found by** a model testing the fixes to the adapters. It is what the fix of N45 left.

**How it showed.** Servers that had not talked lately lost every ping, and the answer was a complete `no_fault`.

**Cause.** Lost probes were taken to mean that their hosts had forgotten their neighbours. And only changes of ARP's flows counted, not those of their ports and groups.

**Fix.** Only hosts that sent no probe in the minute before count as having asked again. The adapter also records each port by which ARP can leave a bridge, directly or by a group, so that losing one is a change to ARP.

**Cost.** A healthy pair is incomplete for a minute after any link that carries ARP fails.

**Tests.** The second was not seen to fail without the fix. `BlindSpotsTest.probesThatWereLostHaveNotThereforeForgottenTheirNeighbours` and `OriginsTest.aLinkOrABucketThatArpLosesIsAChangeToArp`.
