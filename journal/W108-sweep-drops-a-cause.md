# W108: after a sweep the same question was still complete, and had lost a cause

**Found by** a model checking the promises.

**How it showed.** Two prefixes were denied in turn, and both lines were named. Once the window's start had expired at one switch, the complete answer named the second alone.

**Cause.** Headers whose fate was unknown counted as still lost, so the first deny passed for loss that was there all through the window.

**Fix.** If the moment that is to show the loss as old is unknown, the answer lacks it. The first attempt counted only what had expired of the window, which missed W111.

**Tests.** `SpellsTest.expiredHistoryDoesNotShowThatALossWasThereAlready`, seen to fail without the fix.

**Cost.** Beside a real standing loss too, a window that begins in expired history, or in a gap of that loss's switch, is incomplete.
