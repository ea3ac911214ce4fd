# W1234: a harmless renumbering beside a mend is a confirmed bug

**Found by** a model testing the fixes of deploys. [W1141](W1141-deploy-that-also-does-good.md)'s fix caused it.

**How it showed.** One deploy multiplied all priorities by ten and removed a stale rule. A line then blocked the rack, as it would have in either version, and the deploy was a joint cause.

**Cause.** Undoing only the deny's renumbering put it under the renumbered permit. That half of an undo counted, since the line decided the loss with the deploy and not without it. But without it the stale rule only hid that it did.

**Fix.** `Trials.decidesOnceMended` first takes the older version's other loss away: by undoing one more input, by keeping one step, or by keeping a least set of steps. If the line then decides the loss there too, the deploy is no cause.

**Not taken.** Counting only an input whose undo cures the older version and not the newer. A bug beside a route that the pair needs has none, and would be cleared again.

**Tests.** In `LaterVersionsTest`, `aRenumberingIsNoCauseThoughItsDeployAlsoMendsSomething` and the one after it.

**Cost.** Where half an undo cures, up to three more replays for each step and two for each input. The time was not measured.
