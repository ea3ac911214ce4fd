# S1102: with unequal zones and mixed releases, two quorums could be apart

**Found by** a model reading the fix of C760. It was not shown on real nodes.

**How it would show.** Zones of 3, 1 and 1 are cut apart. A node of 1c5b57d in the large one calls a revocation done. The two small ones, upgraded, go on admitting that credential.

**Cause.** 1c5b57d counts nodes, and its successor counts shards.

**Fix.** A quorum must be both, until the node has merged every peer's revocations by a route that only the new release has. A file remembers that, for C760's restart.
Sweeps already wait for every node's upgrade. Cluster time and the mark `fabricwise-cut-off` were left: the large zone can save nothing by itself.

**Test.** `QuorumsTest` tries every set of nodes. It uses the new class, and so was not run without the fix.

**Cost.** During an upgrade the small zones need one more node, as they did before it. One request to each peer, once.
