# C981: the restart of a switch off the way makes loss on a cable `unknown`

Found by a model testing answers. A leaf on no path of the pair restarted in 2 s, during 23 s of loss on a cable. W802's fix caused it.

**Cause.** Nothing vanished inside a switch, so `OtherSwitches` asked the whole fabric, and weighed each gap against only the packets of its own seconds.
But the symptom goes by most of the whole run's packets, and a silent loss has no place off the way. Had the leaf dropped all that was lost in its gap, the loss would read the same.

**Fix.** For a silent loss, a switch off the way is lacking only if all the unknown counts, with the drops that were reported, could make up most of the run.
Switches on the way, and any switch in a loss that is reported, may be places, and keep W802's rule.

Not chosen: weighing each gap alone against the run. Two gaps, or a gap and known drops, can make the majority together.

**Test.** `UnknownCountsTest.aGapOffTheWayMattersToASilentLossOnlyIfItCouldChangeTheSymptom` and `gapsOffTheWayAreAddedUp`.

**Cost.** No further counts are read. `traffic` still lacks such a switch, since its sums need every drop. So does `losses`, which is also about the pairs that the switch sends for:
a first draft of the test wrongly expected it to be complete.
