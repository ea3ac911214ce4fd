# N1220: a held removal of a flow was never recorded

**Found by** a model testing the clients and connectors.

**How it showed.** An edited flow was deleted, and added 0.8 s later. A ping was lost in between, and `trace` delivered.

**Cause.** A removal waits up to a second for its origin. It is dropped if the key comes back, and otherwise dated when the wait ends.

**Tried and undone.** The removal kept its place and time, and later records waited behind it. A port's change ended the wait. Any other record that went past it left a gap.
The script passed, but ordinary delete-then-add deploys got worse:

| Bug | What happened | With the attempt | 8d13d32 |
|---|---|---|---|
| [W1352](W1352-repair-by-delete-and-add.md) | A repair whose two commands were 50 ms apart hid the cause | 6 of 6 | 0 of 4 |
| [N1350](N1350-plain-deploy-left-a-gap.md) | A faulty deploy left a gap, and no line was named | 3 of 8 | 0 of 8 |
| [N1351](N1351-unrelated-port-in-a-deploy.md) | An unrelated port went down, and no line was named | 2 of 2 | 0 of 2 |

**Fix.** The hold is deleted. A removal is recorded at once, with no origin, and again with its edit once the switch shows that the file was applied. Diagnosis takes the second record for the origin of the first
(`ControlHistory.givesTheOriginOf`). Recording at once had been rejected, because every delete-then-add deploy would begin with an unrecorded change. The second record answers that, and no record waits, so N1350 and N1351 cannot come back.

**Tests.** `OriginsTest.anEditedFlowThatIsDeletedAndSoonAddedAgainWasAbsentMeanwhile` takes the script's place. `BridgeTest` demanded that every record of a removal cite the edit, which forbids recording at once.
It now demands that the removal is recorded before anything else is heard, and that each of its keys is recorded again, citing exactly the edit. `OriginsTest.alsoIfAnUnusedPortGoesDownInTheMiddleOfTheDeploy` checks the answer for the same history.

**Cost.** If the same flow is back before the rest of the file, its absence has no origin, and an answer about that moment is incomplete. A removal in a deploy takes two records.
