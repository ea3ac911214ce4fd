# W127: a withdrawal that was taken back is blamed beside a full table

**Found by** a model measuring accuracy on unused seeds.

**How it shows.** In seed 96000103 one line fills a route table, and a rack is withdrawn for half a second. Six answers, about 30 s later, name the withdrawal too. By the simulator, only undoing the first line ends the loss.

**Still open.** The cause was not traced, and no fix was tried. That the simulator is right was not checked either.

**Test.** `HardMomentsTest.aWithdrawalThatWasTakenBackIsNoCauseOfAFullTablesLoss` is expected to fail.
