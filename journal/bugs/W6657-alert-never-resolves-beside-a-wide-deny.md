# W6657: a repaired fault's alert never resolved beside a wide deny

**Found by** a model that held the lists to `why`. The deny kept every list incomplete. After the repair the row had another id, and only a complete list may end an alert by leaving it out.

**Cause.** An alert's end was guessed from a missing row.

**Fix.** An alert is named by one cause, as in [W6644](W6644-second-fault-resolves-an-alert.md), and ends when every row with that cause has an end. That needs no complete list.

**Test.** `AnnouncerTest.anAlertFollowsOneCauseThroughEverySetOfCauses`.
