# W6643: "No incidents" after one of 20 leaves rerouted a minute late

**Found by** a model that held the lists to `why`. `why` named the dead spine for that leaf's pairs, and the complete list was empty.

**Cause.** As in [W6640](W6640-one-leaf-keeps-a-dead-spine.md). Once the slow leaf had left the drop too, nothing told its pairs from the others.

**Fix.** The same: the length of each pair's stay divides the group.

**Test.** `WideIncidentsTest.oneSwitchThatIsSlowToRerouteIsNoTransient`.
