# C1061: a wrongly restored host advised emptying every node

**Found by** a model testing restores.

**How it showed.** One host of a restored cluster was restored from another backup. Its advice would have erased all that the cluster had recorded since.

**Cause.** Only a peer without an origin counted as having data.

**Fix.** So does one whose origin has been agreed, since it may have served (`OriginCheck`).

**Test.** `RestoredOriginTest.aHostThatIsGivenAnotherBackupLaterIsToldToEmptyOnlyItself`.

**Cost.** None.
