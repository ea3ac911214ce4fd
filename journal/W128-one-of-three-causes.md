# W128: one cause is named where three must be undone

**Found by** a model measuring accuracy on unused seeds.

**How it shows.** In seed 97000014, asked afterwards about second 6.8295, the answer names one change of a flapping fault. By the simulator, three must be undone.

**Still open.** The cause was not traced, and no fix was tried. That the simulator is right was not checked either.

**Test.** `HardMomentsTest.allThreeCausesOfAFlappingLossAreNamed` is expected to fail.
