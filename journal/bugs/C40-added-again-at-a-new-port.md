# C40: a node that was removed and added again listened at its old port

**Found by** a model reading the operating commands.

**How it showed.** With its data folder kept, the node opened the port that it had before. No peer could reach it, so it never got the map that names the new one.

**Cause.** The port came from the map in the data folder, which is the last that had the node.

**Fix.** It comes from the newer of that map and the cluster folder's. The node still acts only on its own until a peer sends another.

**Test.** `LoneNodeTest.aNodeThatWasRemovedAndIsAddedAgain*`, which failed before.

**Cost.** None.
