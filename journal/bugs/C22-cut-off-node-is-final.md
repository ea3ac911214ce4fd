# C22: one cut-off node's word was final

**Found by** models testing the core, the clients and the operator's tools.

**How it showed.** With one node cut off, `record` exited 1 and a live feed ended, `why` exited 2 for a new rack, and `node list` called the two sound nodes down.

**Cause.** `ClusterApi` took any 400 or 422 as the result, and only some routes' successful replies said that their node was cut off.

**Fix.** `CutOffMark` marks every reply under `/v1`. The client keeps such a reply, and any load that a node could not save just now, only as the second best, and asks the next node. Of several loads it reports the one that got furthest.

**Test.** `SecondOpinionTest`, and `NodeTest#aNodeThatIsCutOffAnswersOnlyIfNoOtherDoesAndCatchesUpAfterwards`.

**Cost.** A load that no node can save fails after 5 s for each node, where it failed after 5 s.
