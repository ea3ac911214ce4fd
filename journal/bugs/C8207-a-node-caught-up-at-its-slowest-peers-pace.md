# C8207: a node caught up at its slowest peer's pace

**Found by** a model running `oncall.yaml` on five machines, one of which lost half of its cores. The returned node took 56 s to catch up, for 35 of them with four cores idle. The simulation shows the same; that run was not traced.

**Cause.** A returning node joins its next shards when few streams are queued. What it had copied from the quick peer stayed in the slow one's queue until that replied. And a slow peer's claim kept its streams from the quick one for up to 3 s.

**Fix.** A slow peer's queue is pruned also while the node has debts. A claim does not hold against a peer that is four times as quick.

**Test.** `TwoSourcesTest.itCatchesUpAtThePaceOfTheQuickerPeer`. In virtual time, with replies of one peer 0.8 s late, catching up took 5.1 and 3.8 s, by which peer it was, and now takes 1.9 and 1.8. With both quick it takes 1.1.

**Cost.** What the slow peer sends may come twice. That was 0.5 MB of 83.
