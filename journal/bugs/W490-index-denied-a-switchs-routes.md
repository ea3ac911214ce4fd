# W490: the index said that a switch had no routes

**Found by** a model that followed up a failure of `TestBedTest`, in work that was never released (0250e296). No release has the bug.

**How it showed.** A withdrawn prefix got a complete `unexplained`, with the right trigger and no cause. The same scenario, run from a script, gave a wrong answer on some node in 4 of 8 runs.
After a restart, 80 of 80 answers from the same folder were right.

**Wrong guesses.** The simulator was suspected first, but stopping a share for 4 s gave a right answer. The index was then ruled out, since the fabric has few switches. But apps count as devices, so it is indexed.
Later 1c5b57d was thought to have the bug, since it has the index and not the fix. Six paused demos did not show it there.

**How it was found.** A search that ended with no cause was run again without memory, and both logged every read. From memory, a spine's routes to the rack were none, while the same routes were found by key.

**Cause.** That work's index kept the set of relations that each device had had, to say at a glance that a table is empty. `DeviceTables.addKnownRoute`, the short way for a route that is the very object which another switch has just had,
did not add to the set. So a switch all of whose routes came second "had none", and no undo in the replay delivered the packets. The tests fed the index from a history, whose tuples are never one object.

**Here.** The short way exists, but the set does not: `Marks.findsNothing` runs the select itself. So there is no fix to bring over.
Its test is kept, since nothing else took the short way: `ForwardingIndexTest.aSwitchAllOfWhoseRoutesAnotherHadFirstIsNotSaidToLackRoutes`. It passes on 1c5b57d.

W430, of the same work, was in `History.inMemory`, which does not exist here either.
