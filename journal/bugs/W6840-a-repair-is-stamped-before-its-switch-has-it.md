# W6840: the simulator noted a repair as applied before its switch had it

**Found by** a model looking for the cause of [T5803](T5803-a-repair-is-taken-as-applied-too-early.md), which is the same bug.

**How it showed.** Sixty denies were undone beside harmless changes, and windows ended every 2 ms around each repair. 66 and 76 of 2,580 answers were graded wrong: "does not say that the loss is over".
By the switch's own records each was true, since the deny went up to 10.4 ms after the window's end.

**Cause.** Engines send in turns, so another engine's change, due a little later, can be queued first. A switch keeps its order, so the repair then fell due later than its rollout knew. The step was stamped at the planned time all the same, and by the controllers' clock, not the switch's.

**Fix.** `Inboxes.applyAll` also applies what is due but held up, with all that is ahead of it for that switch. A step's end is no earlier than any stamp that a switch has given by then.

**Tried first.** The rollout waited for the held-up change, and the controllers' clock took in the switches' stamps. That also gave 0 of 2,580. But it changed the simulation's timing and not its oracle's:
212 pinned answers changed, and `OracleTest`, `HardMomentsTest` and `MomentSurveyTest` failed. Applying the other engine's change up to a turn early keeps every planned time, and no pinned answer changes.

**Test.** `InboxesTest`. The judge is unchanged.
