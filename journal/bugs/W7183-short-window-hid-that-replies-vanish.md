# W7183: a short window hid that every reply vanished

**Found by** a model testing the fixes of W6200 and W6601.

**How it showed.** All replies had been lost silently for 20 s. A question about one moment was a complete `no_fault` with no `way_back`.

**Cause.** Only the way there had its window widened to a whole second.

**Fix.** The way back is now found as the reverse question finds it (`Losses.among`), which widens its window too. That rewrite was made for other bugs, and ended this one.

**Test.** `WayBackTest.aWindowWithNoWholeSecondShowsThemToo`, added after the rewrite.
