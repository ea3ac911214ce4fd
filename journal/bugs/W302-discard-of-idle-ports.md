# W302: a discard of idle ports hid the deny of the port in use

**Found by** a model, with random filters (seed 8100395).

**How it showed.** An older deny took all the pair's packets, and the answer was about a later discard route that none of them reached.

**Cause.** A newer outage was passed over only if the counts left its use open, and not if they showed that it had none.

**Fix.** A deny or discard that is shown to drop nothing is passed over for an outage that lasts as long, and is shown to lose packets. See [the decision](../decisions/harmless-loss.md).

**Test.** `RandomFiltersTest.aDiscardOfIdlePortsHidesNoDenyOfThePortInUse`.

**Cost.** None.
