# W1266: with counts alone, a port that is shut behind a quarantine was supposed unused

**Found by** the model that fixed W1124, of which it is the rest.

**Cause.** If a port is shut after one host was cut off, the filter's silence says nothing of that host. `Harmless` took it to, wherever no packet showed otherwise.

**Fix.** A replay that ends the loss only on that supposition makes the answer incomplete (`unrecorded`). It still names the quarantine.

**Tests.** `MixedFiltersTest.countsAloneDoNotTellWhetherItDoes` and `unlessThePortWasShutAndSilentBeforeTheQuarantine`.
`anUnusedDenyIsNoCauseBehindAnOlderQuarantine` demanded the supposition, and now records the packets that bear it out.

**Cost.** Such answers are incomplete once their packets have expired. See K56 for the rate.
