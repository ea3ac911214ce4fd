# Parts of a route were dropped unread

**Found by** a model reviewing release 0.1.0.

**How it showed.** A neighbour's former address worked for ever. An IPv6 route with a source was skipped. Weights were ignored, so a share of 0.01 was
given as 0.5.

**Cause.** The adapters kept only what the forwarding relations can say, and said nothing of the rest.

**Fix.** A route by source is unmodelled. So is one that is not BGP's, by way of an address that its owner's file no longer has. A group with unequal
weights, on FRR or Open vSwitch, is recorded as `uneven`, and a loss by only some of its members is then incomplete. Setting or matching a TTL already
was unmodelled.

**Tests.** `BeyondTheRulesTest` and `OriginsTest.aGroupOfOver64KibIsRecordedWithItsWeights`.

**Cost.** Those answers are incomplete, though they still name their cause.

## A table miss was always a drop

OpenFlow 1.4 does not report a table's miss setting, which at first seemed the end of it. Open vSwitch does give it in the table statistics of OpenFlow 1.2, so `OldSettings` reads those over a second connection.
That connection could have changed the switch: while any of so old a version has the controller id 0, misses are sent to the controllers. So it takes another id at once.
Table 0 that continues is a jump to table 1. A later table is unmodelled, since it honours the setting after `goto_table` and not after `resubmit`.

Tests: `OriginsTest.aTableMissIsNoDropWhereTheTableIsSetToContinue` and `aLaterTableThatContinuesIsUnmodelledSinceAResubmitWouldNot`. Cost: 32 kB from each bridge twice a second (the switch's CPU was not measured).
Calling every miss doubtful instead would have made every removed route incomplete.

## A drop of one protocol counted for all

A drop of all TCP was "all of the packets", and was even taken to explain lost probes, which are UDP. Now the entry says `only_protocol`. The loss names it, counts as partial, and explains lost probes only if it is UDP.
A UDP drop behind a flow for the same TCP port, which no trace meets, is a selective entry.

Tests: `OriginsTest.aDropOfOneProtocolIsSaidToLoseOnlyThat`, `aDropOfAUdpPortIsNotHiddenByAFlowForTheSameTcpPort`, and `BlindSpotsTest.aDenyOfTcpNeitherNeedsNorExplainsLostProbes`.
Cost: without probes, an old drop of all TCP is incomplete. A protocol in the traced header would be exact, and would change every rule and stored template.
