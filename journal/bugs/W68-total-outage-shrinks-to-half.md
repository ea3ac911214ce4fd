# W68: once repaired, a total outage on two spines was reported as half

**Found by** a model making new faults on real switches.

**How it showed.** One bad line went to two spines, and was taken off both in the same order. The answer was half of the packets, at the second spine, by its line alone. The total outage was nowhere.

**Cause.** An outage inside a spell was looked for only where one of its own leaks began. And the two lines of one save counted as two repairs, so the spell was described after the first.

**Fix.** `Surges` now reads the spell's share over time: an outage is any time in which it lost more than just afterwards, and holds all that was lost then. That also finds one behind a chain of smaller losses, and one at an entry
that goes on denying the rest, which were both missed. Lines by one author that were all written before any took effect are one repair, and the spell is described and diagnosed before the first arrives.

Taking any two changes that overlap in time for one repair was rejected: with slow switches, unrelated repairs do.

**Test.** `SpellsTest.anOutageOnTwoPathsIsListedWholeThoughTheyWereMendedInTurn` and the three after it.

**Cost.** None measured.
