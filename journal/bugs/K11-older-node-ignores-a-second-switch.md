# K11: in a mixed cluster, nodes of 8018822 or before ignore a rack's second switch

**Found by** a model reading the changelog. The older node gives a complete `no_fault` where the others name a cause.

**Cause.** Those releases do not read `attachment`.

**Fix.** None is possible in later code. The old node answers from its own copy of the inventory, and accepts such a tuple by itself. Newer nodes could refuse their votes for one, but it may be from before the upgrade.
Refusing to run beside such a node would end rolling upgrades, and leave its answer as wrong. Upgrades from 1c5b57d are not affected.

**Test.** `checks/known-bugs/run.py K11`.
