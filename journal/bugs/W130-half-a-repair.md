# W130: half a repair looked whole

**Found by** a model testing the answers.

**How it showed.** Two permits went before the window, and one was put back in it. The complete answer said that the loss was over.

**Cause.** The first split that `StandingLoss` found was taken. It left the other port among the default deny's own, which were as old as the records.

**Fix.** If all the other spells are over, the walk goes on to a split in which one is open. An outage at another place stays the answer if the counts leave that older loss in doubt.

**Tests.** `AllowListEditsTest.halfARepairLeavesTheOtherPermitNamed`, seen to fail without the fix.

**Cost.** Such windows follow the standing loss back, up to 31 days. Without counts, a permit that went last week now comes before an outage that is over, as a quarantine of last week does.
