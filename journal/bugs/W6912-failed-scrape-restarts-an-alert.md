# W6912: a failed scrape restarted `FabricwiseIncidentsUnknown`

**Found by** a model testing alerts against real Prometheus and Alertmanager. With incomplete lists and a failure every nine minutes, it never fired.

**Cause.** The two sides of its `or` had different labels, and each had ten minutes of its own.

**Fix.** A cluster's series outlives a failed scrape by ten minutes, and only a complete list ends it. One series without labels would be simpler, but one cluster's complete list would then silence another's.

**Cost.** While every scrape fails, both sides may be pending.

**Test.** `monitoring/alerts-test.yml`.
