# W181: slow shutdown beside a drain

**Found by** a model measuring accuracy on unused seeds.

**How it shows.** Seed 98400011, in 6 answers. A link's shutdown takes 41 s to roll out and is taken back after one, and an agg is drained. By the simulator, undoing either ends the loss. The answers confirm the drain alone, which is right only by a timing that the run did not have. Commit e6c1751 answers alike.

**Still open.** The cause was not traced, and no fix was tried. That the simulator is right was not checked either.

**Test.** `HardMomentsTest.aSlowShutdownBesideADrainIsNamed` is expected to fail.
