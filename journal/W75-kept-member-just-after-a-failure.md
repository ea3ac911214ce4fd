# Just after a failure, the bug that kept its member was left out

**Found by** a model running generated incidents (seed 83000027).

**How it showed.** A window ended 0.1 s after a link failed. The link alone was confirmed, and not the version that kept it in use.

**Cause.** Such a bug shows only once routing has had its time, so the loss is diagnosed again 5 s later. By then a second failure had closed the way round, and undoing the bug ended nothing.

**Still open. Tried and undone:** if that later search found a deploy whose undoing moves the loss, and the first did not, an answer that named only failures was `in_flight`.
Without the second condition `HardSeedsTest` lost a complete answer.

With it, `LossListsTest` still lost a complete `impact` (seed 41000038), since the rule also doubts a failure that never had a way round.

**Test.** `HardMomentsTest.aBugThatKeepsAMemberIsNamed*`, which is expected to fail.

Four other seeds were the oracle's mistakes, and it was corrected. In 82000021 it did not know that a standing deny is a spell of its own. In 83000030 it took an undo for a cure
although the leak then only lasted longer. In 84000012 it could not read a leak as moved by rerouting unless the failure had begun it. In 91000089 it let packets into a port that was shut at the receiving end.
