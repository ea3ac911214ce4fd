# C670: a quiet client never read its folder's map again

**Found by** a model testing the clients.

**How it showed.** All three nodes were replaced from its folder while `record -` was idle. It then tried only the old ones.

**Cause.** It learned maps only from replies.

**Fix.** When every node has failed, it reads the folder, and starts over if that names others.

**Test.** `ChoiceOfNodeTest.aClientWhoseNodesAreAllGone*`.

**Cost.** Two small files are read for a request that fails everywhere.
