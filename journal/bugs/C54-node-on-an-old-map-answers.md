# C54: clients took the word of a node that was stuck on an old map

**Found by** a model that followed up [C49](C49-ready-without-the-map.md), by reading.

**How it showed.** A node that could not save a new map answered without any mark. No answer is wrong: a replica is certain only with a peer that has the same map, and otherwise vouches no further than its marks. But the node asks the old holders, and none confirms anything to it. So its answers are incomplete where any other node's are whole, and a command had no reason to ask another.

**Cause.** Only a node that did not hear most of its cluster marked its replies.

**Fix.** One that cannot save the map does too, so the commands prefer another node's answer.

**Test.** `OldMapTest`, which failed before. It checks the mark; the incomplete answers were not reproduced.

**Cost.** A command that reaches only such a node waits a second longer.
