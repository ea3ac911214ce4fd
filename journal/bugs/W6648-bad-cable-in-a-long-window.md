# W6648: `losses` showed a bad cable over 15 minutes, and not over 45

**Found by** a model that held the lists to `why`. Under 60 racks a cable lost every packet. Both lists were complete, and so was an empty `incidents`.

**Cause.** Where summing every pair was thought too dear, the lists went by what each switch can say alone. No switch can say what a cable loses.

**Fix.** `VanishingPairs` sums every pair a minute at a time, for up to 512 rack prefixes. `incidents` keeps each sum until counts come that it lacked. Where `losses` cannot sum, it is `too_large`.

The pair had also begun to send within the window, and its switches' counts [opened with a gap](W6647-silent-loss-over-while-it-goes-on.md). `losses` does not lack the time before a source counts, unless the tables lose its packets then.

**Cost.** A node's first list reads 15 minutes of every switch's counts. `losses` of a long window is incomplete on a larger fabric, and `incidents` there [still misses such loss](W7000-silent-loss-without-transit.md).

**Test.** `WideIncidentsTest.lossThatNoSwitchCountsIsListed`.
