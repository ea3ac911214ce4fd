# N36: an MTU fault was reported long after its repair

**Found by** a model making new faults on real routers.

**How it showed.** Two links had too small an MTU for 5 s. Half a minute after the repair, with all pings arriving, the answer was a complete, observed loss that still went on.

**Cause.** Java's `IP_DONTFRAGMENT` is Linux's `IP_PMTUDISC_DO`. The host remembered the path's MTU for ten minutes, and refused the large probes itself.

**Fix.** The sockets use `IP_PMTUDISC_PROBE`, so every probe reaches the fabric.

| Option | Why not |
|---|---|
| Leave refused probes uncounted, or their seconds unvouched | The fault itself would no longer be observed after its first probe |
| Open the JDK's internals for the channel's descriptor | Every launcher, test and user's command would need the flag |
| Netty's native sockets | Their class is for Netty's own use |

So `PathMtu` goes through the process's descriptors, and changes those that forbid fragments.

**Test.** `ProbeMtuTest.aPathMtuThatTheHostRemembersKeepsNoProbeFromTheFabric`, for IPv4 and IPv6. Without the fix both fail with "Message too long".

**Cost.** Two calls of the C library, on Linux only.
