# L1101: the doubt after a boot ended when the absent peer counted as lost

**Found by** a model attacking its own fix of L986.

**How it showed.** In [L986's history](../decisions/who-writes-after-a-boot.md) with a fourth node, b stays away for over `--replace-after`. The shard moved without b's record, and its id was free again.

**Cause.** As in [L1103](L1103-copy-beside-a-lost-node.md), a timer declared b's disk gone.

**Fix.** A disk that may be a snapshot ends no handover without a holder, unless an operator is removing that one.

**Tests.** `OldDiskTest.soDoesADiskWhoseMachineHasBooted`, which failed before, and `untilAnOperatorRemovesThatNode`.

**Cost.** If a machine boots before a dead node has been replaced, their shards stay at two voting copies until `node remove`, which gives up P39 there. Agents go on, and `status` names the node.

**Wrong guesses.** I expected the simulation, whose dead machines must be replaced with no operator, to stall. Its 335 seeds and 700 more passed.
I also expected nodes that stopped in turn to take nothing until the removal. But a node that is added vouches for their disks, so agents then go on, as after any boot.
