# C6611: a rollback left the answer `in_flight` for good

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A drain, a bad deploy, and its rollback. Ten minutes later the answer was still incomplete.

**Cause.** At the outage's last moment the rollback is on its way, so undoing the drain makes the replay write the repaired entry sooner. The search saw that such a cause rides on the repair, and gave up.

**Fix.** An undo that works only once the repair has been made is no cause. The answer is that of the moment before the repair.

**Test.** `OtherMomentsTest.aRollbackOnItsWayMakesNoCauseOfAnOldDrain`.
