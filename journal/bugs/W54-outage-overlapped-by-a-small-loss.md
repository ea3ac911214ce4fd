# W54: an outage that a small loss overlapped was nowhere in the answer

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A rack was blackholed for two minutes, and one host was quarantined meanwhile. The answer was the loss of 0.4%, with nothing in `context.earlier`.

**Cause.** The fix of W04 listed only outages that began after the spell did, and so none that opened it or that the window cut.

**Fix.** `Spell.surges` takes any leaks that are over and lost more than the spell did on either side. Each is followed back at its own sites.
The spell itself still begins when its packets were first lost, which may be before the cause of what is left of it.

**Test.** `SpellsTest.soIsOneThatASmallerLossOverlaps`.

**Cost.** The part of a fault that a repair has already reached is listed too.
