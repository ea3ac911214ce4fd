# K11: in a mixed cluster, nodes of 8018822 or before ignore a rack's second switch

**Found by** a model reading the changelog. The older node gives a complete `no_fault` where the others name a cause.

**Cause.** Those releases do not read `attachment`.

**A wrong guess** was that no fix is possible in later code. The old node answers from its own copy of the inventory, and accepts such a tuple by itself. Newer nodes could refuse their votes for one, but it may be from before the upgrade.
Refusing to run beside such a node would end rolling upgrades, and leave its answer as wrong. Upgrades from 1c5b57d are not affected.

**The review's two proposals.** To put off new `attachment` tuples does not end it. In a run with two nodes of 8018822 and the third stopped, the tuple was confirmed and the old node gave a complete `no_fault`, with no later code running.
It gave the same once a node of 183c517 had joined. Putting the tuple off would also hold up every later record of `inventory`, which is one ordered stream.
A command could pass over such a node, whose answers lack the field `possible`. That was not built: it changes every question's way to a node, and helps neither the page of an old node nor a client of the API.

**Fix.** Both proposals tried to keep the old node serving. A release now mixes only with the one before it, as etcd does. A node from before ca6e27d9, whose pings carry no clocks, is taken for down and named in the log, so it gets no record that it could misread.
It can still answer from what it held before, as it did before the upgrade. Upgrades from such a release stop all nodes first; their stored data opens as before. This narrows P156, P157 and P159.

**What went with it.** The fallbacks to gRPC of peers and agents, `Quorums`, `mayHaveOlderNodes`, `SweepLedger.upgraded`, and branches in `export`, `cluster up` and the census of devices.
`Skips.latestEnd` looked like such a branch, but a node of today whose store does not know when its expired counts end sends the same, so it stays.

**Test.** `OldDiskTest.aPeerOfAReleaseThatSendsNoClocksIsDownUntilItIsUpgraded`. The script needed a running node of 8018822, and is retired.
