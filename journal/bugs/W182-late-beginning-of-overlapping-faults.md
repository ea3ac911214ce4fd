# W182: late beginning of overlapping faults

**Found by** a model measuring accuracy on unused seeds.

**How it shows.** Seed 98400020, in 2 answers. A buggy deploy, a shutdown and a passing discard overlap before the window. The causes are right, and `began` is 0.9 s late. Commit e6c1751 answers alike.

**Still open.** The cause was not traced, and no fix was tried. That the simulator is right was not checked either.

**Test.** `HardMomentsTest.overlappingFaultsBeforeTheWindowHaveTheFirstBeginning` is expected to fail.
