# Just after a failure, the bug that kept its member was left out

**Found by** a model running generated incidents (seed 83000027).

**How it showed.** A window ended 0.1 s after a link failed. The link alone was confirmed, and not the version that kept it in use.

**Cause.** Such a bug shows only once routing has had its time, so the loss is diagnosed again 5 s later. By then a second failure had closed the way round, and undoing the bug ended nothing.

**Fix.** That later search knows which moment was asked about. An undo that fails is tried again without the changes that were made after that moment, and is a cause if it then ends the loss and those alone do not.
The answer names both, and is complete.

**Tried and undone.** Making the answer `in_flight` if undoing a deploy moved the later loss. That also doubted a failure that never had a way round, and `LossListsTest` lost a complete `impact` (seed 41000038).

**Test.** `HardMomentsTest`, seed 83000027. It failed before.

**Cost.** A few more replays, only where a window ends within 5 s of a failure. Not measured.

Four other seeds were the oracle's mistakes, and it was corrected. In 82000021 it did not know that a standing deny is a spell of its own. In 83000030 it took an undo for a cure
although the leak then only lasted longer. In 84000012 it could not read a leak as moved by rerouting unless the failure had begun it. In 91000089 it let packets into a port that was shut at the receiving end.
