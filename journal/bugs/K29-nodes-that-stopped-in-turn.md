# K29: nodes that stopped one after another could not vote without the last

**Found by** a model fixing L30, as its cost.

**How it showed.** c, a and b stop in turn, and c and a return. Nothing is recorded.

**Cause.** c was away when a's disk was last used, and so could not vouch for it.

**Fix.** An exact anchor vouches in c's place. So it is fixed wherever only the processes stopped. `OldDiskTest.theyDoIfNoMachineHasBooted` failed before.
The cost is that a snapshot with its machine's memory now passes after a restart too, as it did without one.

**After a boot** the wait is the price of a right answer. a and c have the same disks as in `aPeerThatWasAwayCannotVouchForASnapshot`, where b alone holds the next record.
Letting agents go on, as after other boots, was not built: this snapshot may be of any age, with locks and a map that have long been replaced.
`status` names b, and `statusNamesTheNode*` follows its advice. `nodesThatStoppedInTurnVoteWithoutTheLast` stays an expected failure.
