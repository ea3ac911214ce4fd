# C761: a restarted survivor silenced the critical alert

**Found by** a model testing disks, zones and certificates.

**How it showed.** With two of three nodes down, the third's `/metrics` gave 503 after a restart, and `ShardsUnavailable` resolved.

**Cause.** The gate admitted no client before it had heard most nodes, and every critical alert needed a node's metrics.

**Fix.** The metrics are served once the node has asked its peers, whether or not they answered. `AllNodesDown` fires when none can be scraped.

**Test.** `RevocationsTest.aNodeThatStartsAloneIsScraped`, and a case in `alerts-test.yml`.

**Cost.** Such a node may be scraped with a credential that was revoked while it was down.
