# W18: wrong shares

**Found by** a model reviewing release 0.1.0.

**How it showed.** 0.031 for 0.125 in a loop on part of a prefix, and "0%" for one IPv6 host.

**Cause.** A loop was followed round again when the headers had narrowed. Shares were rounded to twelve places.

**Fix.** `Shares` ends a loop when the same packets return from the same sender. A first form missed every loop through flow tables, which the random flow tables found (seed 190). Shares are rounded to twelve digits.

**Test.** `SpellsTest.aLoopOnHalfAPrefixAndOneSpineLosesAnEighth` and `soDoesOneThroughFlowTablesLoseAllThatEnterIt`, `oneIpv6HostHasAShare`; `CountsTest` for shares that depend on the port.

**Cost.** None.
