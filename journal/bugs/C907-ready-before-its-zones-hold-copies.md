# C907: a new cluster with unequal zones was ready before each zone had its copies

**Found by** a model testing cuts between zones.

**How it showed.** With zones of 3, 1 and 1, every `/ready` gave 200 while 51 shards were in one zone alone, for 6 to 10 s. C760's script fell into the same window.

**Cause.** The first map only lets the zones take turns, and the planner mends it later.

**Fix.** `/serving` and `/ready` wait for that, in a node that started with such a map. The first map itself was left: every release derives it from `cluster.json`, so another would shut older agents out.

**Test.** `UnequalZonesTest`, which was not run without the fix.

**Cost.** Those seconds, once. A writer that does not wait for a probe is still acknowledged meanwhile.

## Writers that skip the probes

**Fix.** A node that started empty with such a map casts no vote on a shard until that shard is spread. `FirstSpread` has the one rule for probes and votes.

**Test.** `FirstSpreadTest`, which failed before. It also showed that a founder which started late ended the wait, as if it had been lost.

**Cost.** Those devices wait the same seconds, or `--replace-after` if a node dies just then. A restored cluster's writers do not wait, since its shards may take hours to move. Nor does a node that restarts in those seconds.
