# W8351: one of two failed links was left out, for a window that ended during rerouting

**Found by** a model that asked about single moments of `lab frr --seed 16`, on real routers.

**How it showed.** One link failed and was routed around, and 59 ms later the last way failed too. For a window that ended in the next 97 ms, a complete answer named only the second link, as `single`. Any later window named both, as `joint`.

**Cause.** Undoing the first failure gives the leaf both spines, and at that moment half its packets still go to the one that has no route. That would be a transient. So the search looks ahead to when rerouting is done, but it did so only from a dead next hop, and only one step.
In BGP the loss moves twice: from the dead link to its spine, and then to the leaf.

**Fix.** Where only failures are named, `Rerouted.afterWithdrawals` follows the loss for as long as withdrawals move it, and it is searched again at rest. That search may only add joint causes from before the window's end.

**What failed.** Stopping at the instant of the last move still named one link: the leaf's route goes 22 µs before its member, which the replay then used. And reconciling the two searches as for a dead hop left 2 of the laws' 960 answers `in_flight` for good.

**Test.** `TwoCutsTest.bothAreNamedWhereverReroutingHasGotTo`, on that run's records. Neither the laws' fabric nor `PaperFabric` showed it.

**Cost.** One more search, for a window that ends while a withdrawal is on its way back to the source.
