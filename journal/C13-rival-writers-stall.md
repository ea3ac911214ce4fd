# C13: rival writers stalled

**Found by** a model reviewing release 0.1.0.

**How it showed.** With one node down, a controller that took over from one still running blocked both until the node returned. Clone seed 1772 stalled with no disk lost, and seeds that awaited an operator skipped the check that nothing is lost.

**Cause.** Two live replicas with a version each had no way to settle without the third.

**Fix.** Locks have terms, so the weaker version gives way: see [giving-way.md](giving-way.md). A seed that awaits an operator now checks that a holder has all that was acknowledged, and that everything else recovers.
Two clones that hold one claim and split the two live replicas still wait for the third. Either version may have been acknowledged with its vote, so no rule that lets a write take one round can decide.

**Test.** `RivalsWithoutOneNodeTest`, `SimulationTest#rivalWritersGoOnWithoutOneNode`, and `RivalsTest#aSuccessorThatRacesAZombieNeedNotWaitForAKilledNode`, which had been deleted and is back unchanged.

**Cost.** A term in each proposal.
