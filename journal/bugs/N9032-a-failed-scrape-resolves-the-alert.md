# N9032: the incident alert resolved during an outage

**Found by** a model reading how Prometheus marks the series of a failed scrape as stale. A list may take 40 s, and a scrape 10.

**Fix.** A firing alert stays until a list shows the end, or a complete list lacks the incident. For the first, an ended incident is now exported with the value 0. `FabricwiseIncidentsUnknown` fires after ten minutes without a complete list.

`keep_firing_for` was the obvious way. It delays every resolution, and still resolves when the scrapes fail for longer.

**Tests.** `monitoring/alerts-test.yml`.
