# W153: two losses were joined across a switch's gap

**Found by** a model that restarted the devices of `checks/promise-check`'s fabric at random, in one process, and let changes reach switches while they were unheard.

**How it showed.** A switch with a fault goes unheard. The fault is mended, and seconds later another comes. A complete answer had the right cause, and a `began` from before
that cause existed. The second fault was on another switch, or was the same route going again. Where `began` was null, the first loss was given as `grew`.

**Cause.** In a gap a switch keeps its last known tables, so the first loss seemed to last until the second began. Only a new loss on the same switch was doubted.

**Fix.** `began` is null if loss at a new site follows loss that only stale tables show. It is also null if what the loss needs was made after it seems to have begun,
and may have reached the losing switch in a gap. The first loss of a spell is no growth.

**Tests.** `CausesAcrossRestartsTest.aFaultThatWasMendedUnheardIsNotJoinedToALaterOneElsewhere` and `aRouteThatCameBackAndWentAgainUnheardDoesNotDateTheLossFromItsFirstRemoval`, seen to fail first.

**Cost.** `began` is also null where the first fault did outlast the gap, and a second came during it.
