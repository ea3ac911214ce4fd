# N9031: IPv6 traceroutes named the wrong spine

**Found by** a model that compared traces with probes, behind a leaf with two spines: 12 of 24 differed.

**Cause.** Linux gives a connected socket a random flow label, and an unconnected one a hash of its addresses and ports. Routers hash the label. The trace was connected, so that it alone would hear the ICMP errors.

| Option | Verdict |
|---|---|
| Turn automatic labels off on both sockets, as the finder proposed | Not built. Routers that hash the label and not the ports would then send all 64 source ports down one path, and the probes would cover less than they claim |
| Send from an unconnected socket, and listen on a connected one | Kept. The probes are unchanged |

**Test.** `TracerouteTest`, in network namespaces.
