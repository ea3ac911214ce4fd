# W180: drain beside a dead switch

**Found by** a model measuring accuracy on unused seeds.

**How it shows.** Seed 98400052, in 8 answers. One spine dies, and the other of its plane is drained 8 ms later. By the simulator, undoing either ends the loss. The answers name the death alone. Commit e6c1751 answers alike.

**Still open.** The cause was not traced, and no fix was tried. That the simulator is right was not checked either.

**Test.** `HardMomentsTest.aDrainBesideADeadSwitchIsNamed` is expected to fail.
