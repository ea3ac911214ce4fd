# C1105: `why` times out on routers that were recorded before they were configured

**Found by** a model moving the tests on real routers off FPM.

**How it shows.** The routers send their kernels' routes for some seconds before FRR first gets its files. A question that takes that time in has no answer within a minute.

**Cause.** A link whose subnet is in neither table yet is inferred to have failed. Its coming up undid that, so `StartUp` took it for a repair, and the start-up for an outage with several causes.
On an export of five routers the search for them took 62 s, on busy cores, and blamed two links that had never failed.

**Fix.** The end of an inferred failure that is older than the racks' own routes is no repair, if it comes before those routes, or within 5 s of them with no packet seen lost. The same export takes 2.5 s, and shows no loss.

**Not taken.** Having the adapter infer no failure of a link that it has never seen up. One that failed before the adapter started would have no cause.

**Tests.** `LinksComingUpTest.aFirstConfigurationIsStartUpAndNoRepair`. `CaseFabric` again starts each router's script before its configuration, which also showed [W1275](W1275-an-old-link-event-is-the-trigger.md).

**Cost.** A real failure of that kind that ends within 5 s of the first recorded routes, unseen by any probe, is not listed.

**Not tried.** The search itself is no faster. Routers that are configured more than 5 s apart still make an outage, whose search may be as slow.
