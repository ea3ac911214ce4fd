# A port's state was misread

**Found by** a model reviewing release 0.1.0.

**How it showed.** A reconnect listed a `link_up` that never happened. BFD on one end gave a total loss. A name of over 15 characters counted as down.

**Cause.** A switch that restated a working port ended the failure that the other end had reported. A port that is not live was taken for one that
does not send. OpenFlow cuts names.

**Fix.** `LinkMonitor` remembers which ends reported a failure. BFD's finding is `inferred`, and needs both ends or lost probes. Names are cut before
they are compared.

**Tests.** `OriginsTest.aReconnectionIsNoRepairOfWhatTheOtherEndReports` and `aPortWhoseNameOpenFlowCutsIsFound`;
`BlindSpotsTest.aLinkThatOnlyAMonitorFindsDeadNeedsBothEndsOrLostProbes`.

**Cost.** A loss at a link that only one end's BFD finds dead is incomplete without probes.

**The repros** begin by waiting for `no_fault` on a fabric without probes, which is now rightly incomplete (N03), so they no longer set up. They were
run with that one check relaxed to "no loss".
