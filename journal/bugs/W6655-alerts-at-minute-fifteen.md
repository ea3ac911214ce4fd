# W6655: three alerts went out at minute 15, though nothing changed

**Found by** a model that held the lists to `why`. Two faults overlapped. When the older one's beginning left the window, their row split in two.

**Cause.** Alerts were named by rows, as in [W6644](W6644-second-fault-resolves-an-alert.md).

**Fix.** The same: an alert is named by one cause.

**Test.** `AnnouncerTest.anAlertFollowsOneCauseThroughEverySetOfCauses`.
