# L600: a paused leader removed causes that a later sweep had spared

**Found by** a model testing the sweeps and the store.

**How it showed.** The leader was paused while it removed records. The next leader spared one that a new record cited, and `explain` showed it. The first leader resumed, and removed it from every node.

**Cause.** Removals named no sweep, and a later sweep could undo a decided one.

**Fix.** Every order names its sweep, and `SweepMember` refuses all but the latest. A decision is final: the next leader carries it out first. See [the decision](../decisions/fenced-and-saved-sweeps.md).

**Tests.** `SweepFaultsTest.aLeaderThatIsPausedAtAnyStepTakesNothingThatItsSuccessorHasShown` and `aNodeMayFailAtAnyStep`.

**Cost.** The calls of a sweep changed, so sweeps wait during a rolling upgrade. A restart of any node postpones the sweep that is under way.
