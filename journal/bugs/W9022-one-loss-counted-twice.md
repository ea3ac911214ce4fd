# W9022: one loss was counted twice

**Found by** a model that rebuilt public outages on FRR.

**How it showed.** A rack was on two leaves, and the one that its hosts use as their gateway lost both uplinks. The answer named the links, and then said "Also lost: all of the packets. Nothing recorded accounts for that."

**Cause.** A trace splits a rack's packets evenly over its switches, so the tables lost half. With the margin for uneven hashing they could account for 80% of the probes. But a host sends all its probes to one gateway.

**Fix.** The most that a leak can lose of the probes is its share if they all enter at the switch that is worst for it. `PathHistory.mostLostAt` traces from each, once for each phase, and only for probes from a rack on several switches.

**Not chosen.** To multiply the share by the number of switches. A spine that takes half from each would then account for a total loss, and hide a second fault.

**Test.** `ProbeCoverageTest.soAllOfThemMayBeLostToWhatOnlyOneOfThoseLoses`. Its first case failed before, and its second keeps the real second loss.
