# A small deny hid a total outage

**Found by** a model testing the clients and adapters.

**How it showed.** A deny of a /28 with one probe address was the only cause, while no probe arrived at all.

**Cause.** A leak that any probe could meet was allowed to have lost all of them.

**Fix.** The leaks together account for the share of probes whose addresses can meet them, plus four standard deviations of the draw.

**Tests.** `BlindSpotsTest.aDenyOfOneProbeAddressAccountsOnlyForItsShareOfTheLostProbes`.

**Cost.** Chance alone exceeds the bound in about one second of 30,000 while such a filter stands (calculated).

**Seen on the way.** On real routers one spine of two took 11 of the probes' 12 flows, so its discard lost 90% of them, and the rest of the loss was
called silent. While any probe arrives, a path may now take four standard deviations more than its share of so few flows
(`oneOfTwoPathsMayTakeNearlyAllOfAFewFlowsButNotAll`). A second, partial loss can hide in that; a total one cannot.
