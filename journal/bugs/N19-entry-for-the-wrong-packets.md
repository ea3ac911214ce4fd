# An entry was applied to the wrong packets

**Found by** a model reading public reports on OVN and FRR.

**How it showed.** With nested rack prefixes, an uplink's `in_port` filter was blamed for a rack on another port. `in_port=LOCAL` was left out. A
route that left a VRF erased the main table's.

**Cause.** A port stood for all of its racks' addresses. The inventory's `LOCAL` was not matched with the port's number. Zebra reports a VRF in a
network namespace as table 254.

**Fix.** A port stands for its prefixes less those of other ports inside them. Reserved names are resolved. Nothing in FPM tells such VRFs apart, so
on a router whose file names a VRF, a prefix that came twice without a removal is unmodelled.

**Tests.** `OriginsTest.aFilterOnTheUplinkSparesARackWithinItsPrefix` and `aRackOnTheBridgesOwnPortMeetsItsFlows`;
`BeyondTheRulesTest.aVrfThatIsReportedAsTheMainTableDoesNotEraseItsRoutes`.

**Cost.** A filter on a wide port becomes up to 32 tuples for each rack inside it. Answers that meet a doubled prefix are incomplete until the router
reconnects.

**The repros** begin by waiting for `no_fault` on a fabric without probes, which is now rightly incomplete (N03), so they no longer set up. They were
run with that one check relaxed to "no loss".
