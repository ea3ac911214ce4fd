# The page stated false figures

**Found by** a model reviewing release 0.1.0.

**How it showed.** A cut list said "196 more" for 548. One line's impact included what another had lost. Counts left out the last interval and the
second before a gap. Health stayed green for 60 s while all recorders hung, and said "3 of each record" with two nodes down.

**Cause.** A list's length was taken for the total. `impact` gave the pair's whole loss. The chart took only intervals inside the window. Health
waited for its request's time limit, and printed the configured number of copies.

**Fix.** A cut list says "at least". `impact` counts each spell from when the change was made to the last moment at which it is a cause. The chart has
every interval that the window touches, and marks gaps. Health is unknown after 5 s without a reply, and says how few copies may be up.

**Tests.** `LossSearchTest.aChangesImpactLeavesOutWhatAnotherLost`, `BrowserTest.theChartHasTheIntervalsThatTheWindowCuts` and
`theChartHasTrafficUntilASwitchDiesAndMarksWhatDiedWithIt`, and the page's tests of a cut list and of health.

**Cost.** `impact` diagnoses every spell of a pair, where it stopped at the first that named the change.
