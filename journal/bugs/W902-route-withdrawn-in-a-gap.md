# W902: a route withdrawn in a gap is a complete `unexplained`, which "grew" at the restart

Found by a model testing late spools.

**Cause.** The search for causes leaves the gaps of switches on the way to the trace, which reports only those at the diagnosed moment. And `Segmenter` called
a rise seen if *any* losing branch was on a known way, also an old one.

**Fix.** A loss with no cause lacks each losing switch that was unheard as it began or since. Only the branches that a step adds can date it.

**Test.** `UnheardSwitchesTest.aRouteThatWentInAGapIsNotDatedByTheRestart`. **Cost.** Such answers are incomplete.
