# A question at a switch's first contact started a hopeless search

**Found by** a model reviewing release 0.1.0.

**How it showed.** A `why` between the opening of a router and its first route tried every set of the original config lines for up to a
minute, and the real FRR tests failed by chance. First tables that took 10 s were a complete `never_worked` or `unexplained`.

**Cause.** An empty table looked like a fault, and no undo brings an entry sooner. The first repair ended the whole search at the first
replay that met an unreadable switch, and stopped trying original lines only in a switch's first 5 s.

**Fix.** A replay that ends at an unreadable switch is set aside, and the other sets are still tried. Original lines wait while the switch
has recorded no route, or an entry is late by the rules, for however long. If no cause is found and an app declares no rules, the answer is
incomplete: that app may be about to send the entry. [C03](C03-costly-rules.md) bounds any search.

**Tests.** `CauseSearchTest.anUndoThatLeadsToASwitchWithNoRecordsDoesNotEndTheSearch` and `firstTablesThatTakeLongAreNoCompleteFault`;
`FabricTest.aRouteThatAFirstTableStillLacksIsAwaitedWithoutTryingEverySetOfLines` and the test after it.

**Cost.** Beside an app without rules, a loss with no recorded cause is `unknown` instead of `unexplained`. Speed was not measured.

Doubting every such app also made a new rack's start-up incomplete. An entry that has come says itself what it waited for, so the last
moment before it is exempt.
