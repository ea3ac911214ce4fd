# W3701: a node that was cut off hid a gap that was stated late

**Found by** `late_gaps`, as what was left of [W3700](W3700-old-mark-hid-a-late-gap.md): 42 of 150 answers from a cut-off node were complete about a time inside a gap.

**Cause.** One replica's old mark was believed unless that replica *said* that it was catching up, and a better one was up. A node that is cut off sees no better one. One that has just woken, or has missed a message, does not say so.

| Option | Verdict |
|---|---|
| Compare every mark over 3 s old with a second replica | Right, but a second round for each read of loaded history and of a dead switch, with all well |
| Believe a replica whose last survey was recent | A pass takes 2.4 to 16 s, and the promise is 5 |
| Refuse only while the node is marked cut off | Leaves the paused node, and a single broken link |
| **Chosen:** one replica will do only while *every* node is known to be level | No round with all well, and none for a live device at any time. Otherwise an old mark is compared |

**The rule.** `LevelWatch` holds a lease of half a second. It is renewed while, for 1.5 s, every node has answered within a second, and no ping has told of a missed neighbour, a backlog or an overdue vote.
Without it, a read whose mark is over 3 s old needs two replicas or a check, unless it reaches the mark that the feed is moving. `incidents` takes such a mark from the feed only with the lease.
Two replicas with one mark are now ranked by their length, since a gap need not bring a mark. `Replicas.isOutranked` is gone.

**A wrong guess:** that the existing pings sufficed. A coordinator tells a replica that it is behind only while proposals keep going to it, so a last one that was lost went untold (`LevelTest.aNodeThatHearsOnlyPings`).
Pings now have `lacks_votes`, which lasts until a survey has had time to find the hole. A node of an earlier release never sets it.

**After it,** one run of `late_gaps` held in all eleven kinds of fault: none of 7,868 answers inside a gap was complete, and none of 1,379 repeats differed. The machine was very busy.

**What it costs.** The last node that is up can no longer diagnose the past: it cannot tell two dead peers from being cut off. `export` still works there.
With a node away, each read of loaded history takes a second round, which stays off the replication threads.

**Tests.** `LateGapTest`, `LevelTest`, and `FollowedHistoryTest.anOldMarkThatStandsStill*`.
