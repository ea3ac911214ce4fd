# C70: a founder that lost power before its first sync could not decide between clones

**Found by** the seeded simulation, with cloned writers.

**How it showed.** The founder returned with an empty disk, two clones had split the other replicas, and the device awaited an operator.

**Cause.** An empty disk that nobody remembered might still have voted: a vote could leave before any ping had announced the disk.

**Fix.** A node votes only once a peer has synced that it remembers the disk. So an empty one that no peer remembers has lost no vote, and is vouched for.

**Tests.** `FoundingPowerLossTest.likewiseIf*` and `aFounderThatNoPeerRemembersCastsNoVote`, which both failed before.

**Cost.** A new cluster records a ping or two later, once.

**A wrong guess.** I first let a blank disk take its first generation as soon as all its peers looked blank. Emptied founders then founded a cluster before they had listened, and five stories of `WrongMapTest` failed.
