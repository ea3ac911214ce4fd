# K49: a frozen coordinator counted a vote whose disk was gone

**Found by** a model reading the protocol, and now shown in the simulation.

**How it showed.** A coordinator that holds no copy gets a's vote, and freezes. a is emptied, and refills from b and c. The proposal reaches b, the coordinator thaws, and the record is acknowledged on one disk.

**Cause.** An emptied node waits out a round's 2 s, but the coordinator measures those on a clock that froze with it.

**Fix.** A vote names the runs of its peers that the voter may have first heard of after the proposal was sent. A refill surveys the voter, so it knows. Two votes that disagree on a run do not add up.
Refusing old proposals by cluster time was the first idea. It fails if b shared the freeze, and stops a node whose clock is ahead.

**Test.** `FrozenCoordinatorTest`, which failed before.

**Cost.** A round that spans a voter's restart is sent again. Votes are a few bytes longer for 2 s after one. Nodes of earlier releases name no runs.

**The lead's other half** is a keeper's disk that goes back by under 0.2 s just after a vote, while the keeper that shared the vote is away. It was not reproduced or changed.
Two maps of one version are [noticed and replaced](L22-map-from-elsewhere.md).
