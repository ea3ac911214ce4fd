# W186: a line that is edited within a clock's lag of its removal is not named

Ended since by [a consistent cut](clocks-order-what-citations-should.md). This is the account from before.

**Found by** a model testing the fixes to causes.

**How it shows.** A switch's clock is 0.5 s slow. A deny gets a new priority, and goes 0.4 s later. The answer about its 50 s of loss is complete and `unexplained`. With no lag it is right.

**Cause.** Not traced. The spell ends before the stamp of the edit that its entry cites, so the search may not see that edit. Attempts at a test without declared rules did not show it.

**Still open.** No fix was tried.

**Test.** `UnsureTimesTest.aDenyThatIsEditedWithinASlowClocksLagOfItsRemovalHasACause` is expected to fail.
