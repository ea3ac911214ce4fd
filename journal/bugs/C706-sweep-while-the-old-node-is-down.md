# C706: a mixed cluster swept while its old node was down

**Found by** a model testing the operator's tools.

**How it showed.** Two nodes were upgraded and the third was down. A sweep ran, though sweeps are to wait for the whole upgrade.

**Cause.** Only the nodes that were up were asked for their release.

**Fix.** Each node asks its peers for their progress every second, which no earlier release answers, and saves whom it has heard. A node that is down postpones the sweep unless some member has heard it, or all the members' stores began under this release.

**Tests.** `SweepFaultsTest.upgradedNodesWaitForOneThatTheyHaveNotHeardSince`.

**Cost.** One small call a second between each two nodes. After an upgrade or a restore, a node that never comes up stops sweeps until it is replaced.

**Retired.** Releases before ca6e27d9 no longer run beside this one: see [K11](K11-older-node-ignores-a-second-switch.md). The wait and its test are deleted. Such a node stays down until it is upgraded, and then takes on its peers' stubs.
