# W10: a healthy port or host of a partly denied pair was `unexplained`

**Found by** a model reviewing release 0.1.0.

**How it showed.** `why --port 80` was `unexplained`, or named the line that hits the rack's other half.

**Cause.** The whole pair's counts were compared with the tables of the part that was asked about.

**Fix.** Counts are compared with all the pair's paths. That had been done for the ports and hosts of one prefix; `Scope.counted` now adds the racks' other prefixes.

**Test.** `FeedsTest.twoHostsAreNotBlamedForTheOtherHalfOfTheirRack`, `SpellsTest.anUnusedPortIsNotBlamedForAnotherLinesDrops`.

**Cost.** One more read of the inventory for a question about an address.
