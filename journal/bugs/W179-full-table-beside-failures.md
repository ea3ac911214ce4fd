# W179: full table beside failures

**Found by** a model measuring accuracy on unused seeds.

**How it shows.** Seed 98400043, in 15 answers. Two tables fill, a rack is withdrawn for half a second, and a link and a switch next to it fail. Nothing is delayed. By the simulator, only undoing the withdrawal ends the loss at the end of the run. The answers also name the line that filled the source's table, and the link. Commit e6c1751 answers alike.

**Still open.** The cause was not traced, and no fix was tried. That the simulator is right was not checked either.

**Test.** `HardMomentsTest.aFullTableAndAWithdrawalBesideFailuresHaveTheirTrueCauses` is expected to fail.
