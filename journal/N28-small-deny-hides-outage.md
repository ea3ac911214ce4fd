# A small deny hid a total outage

**Found by** a model testing the clients and adapters.

**How it showed.** A deny of a /28 with one probe address was the only cause, while no probe arrived at all.

**Cause.** A leak that any probe could meet was allowed to have lost all of them.

**Fix.** The leaks together account for the share of probes whose addresses can meet them, plus four standard deviations of the draw.

**Tests.** `BlindSpotsTest.aDenyOfOneProbeAddressAccountsOnlyForItsShareOfTheLostProbes`.

**Cost.** Chance alone exceeds the bound in about one second of 30,000 while such a filter stands (calculated).
