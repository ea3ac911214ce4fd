# W155: a mended outage went on, by a permit that nobody used

**Found by** a model testing the answers, and a model, with random histories of filters and a brute-force truth.

**How it showed.** A commit removed two permits, and the one in use was put back. The answer confirmed the other, with no end. If the window began in the outage and strays were denied, the answer had been right before [W130](W130-half-a-repair.md)'s fix.

**Cause.** What was left of the spell was judged by the drops of all of it.

**Fix.** Without drops, [W136](W136-new-list-never-mended.md)'s rule ends the loss. With strays, only the drops since a port was last opened are compared with those before the spell, so the answer is `unrecorded`.

**Tests.** `MixedFiltersTest.aLossEndsWhenThePermitInUseIsPutBack` and `andStraysDoNotConfirmTheOther`, seen to fail without the fix.

**Cost.** Half a repair is incomplete if the clients of the other port have given up, and strays are denied.
