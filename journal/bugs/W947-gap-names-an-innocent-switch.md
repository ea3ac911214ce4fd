# W947: one switch's gap made an answer name another as unrecorded

**Found by** `WithheldRecordsTest`, when the fixes to answers across gaps (W900 to W906) were merged. They had been run only against the tests of diagnosis.

**How it showed.** With an open gap on a spine, an incomplete answer named that spine, and also the source's switch as `unrecorded`, though nothing of it was missing. Seeds 305 and 313.

**Cause.** A loss that first shows while a switch on its paths is unheard now has no known beginning. `Triggers.hiding` sought the reason only among the switches that the failing packets still reach,
and with none found it named the one that drops them.

**Fix.** It also asks the switches that the timeline had as unknown just before the outage.

**Test.** `WithheldRecordsTest.anAnswerIsTrueOrNamesWhatWasWithheld`, unchanged.

**Wrong guess.** That the counts showed a loss beside the fault, which names the destination's switch. A stack trace at each such lack settled it.

**Cost.** None.
