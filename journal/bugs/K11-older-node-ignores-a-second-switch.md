# K11: in a mixed cluster, nodes of 8018822 or before ignore a rack's second switch

**Found by** a model reading the changelog. The older node gives a complete `no_fault` where the others name a cause.

**Cause.** Those releases do not read `attachment`.

**Fix.** None is possible in later code. The old node answers from its own copy of the inventory, and accepts such a tuple by itself. Newer nodes could refuse their votes for one, but it may be from before the upgrade.
Refusing to run beside such a node would end rolling upgrades, and leave its answer as wrong. Upgrades from 1c5b57d are not affected.

**The review's two proposals.** To put off new `attachment` tuples does not end it. In a run with two nodes of 8018822 and the third stopped, the tuple was confirmed and the old node gave a complete `no_fault`, with no later code running.
It gave the same once a node of 183c517 had joined. Putting the tuple off would also hold up every later record of `inventory`, which is one ordered stream.
A command could pass over such a node, whose answers lack the field `possible`. That was not built: it changes every question's way to a node, and helps neither the page of an old node nor a client of the API.

**Test.** `checks/known-bugs/run.py K11`.
