# Just after a failure, the bug that kept its member was left out

**Found by** a model running generated incidents (seed 83000027).

**How it showed.** A window ended 0.1 s after a link failed. The link alone was confirmed, and not the version that kept it in use.

**Cause.** Such a bug shows only once routing has had its time, so the loss is diagnosed again 5 s later. By then a second failure had closed the way round, and undoing the bug ended nothing.

**Fix.** If that later search finds a deploy whose undoing moves the loss, and the first did not, an answer that names only failures is `in_flight`.
Without the second condition `HardSeedsTest` lost a complete answer.

**Tests.** `HardMomentsTest` (83000027). The seed was seen to fail by the generator, and the test was not run before the fix.

**Cost.** It is also `in_flight` where there never was a way round, for windows that end within 5 s of the failure.

Four other seeds were the oracle's mistakes, and it was corrected. In 82000021 it did not know that a standing deny is a spell of its own. In 83000030 it took an undo for a cure
although the leak then only lasted longer. In 84000012 it could not read a leak as moved by rerouting unless the failure had begun it. In 91000089 it let packets into a port that was shut at the receiving end.
