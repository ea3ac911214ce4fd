# N62: a drained spine that still carried ARP was removed unseen

**Found by** a model testing the fixes on real networks.

**How it showed.** Its bridge was deleted, or its port set to `no-receive`. Servers that had not talked lately lost every ping, and the answer was a complete `no_fault`.

**Cause.** [N41](N41-arp-on-another-switch.md) did not require a switch off the pair's way to be up to date, and ARP's way had only the ports that send.

**Fix.** Such a switch, if it has entries for ARP, is lagging for a minute after its last mark. Then the probes speak for it, so a dead spine does not leave the fabric incomplete for good. A port that receives nothing is a part of ARP's way.

**Test.** `BlindSpotsTest.aSwitchThatCarriedOnlyArpIsMissedUntilTheProbesHostsHaveHadToAskAgain` and a row of N60's test, which failed before.

**Cost.** Healthy pairs are incomplete for a minute after any such bridge stops reporting.
