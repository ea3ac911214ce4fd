# N6697: a harmless line was a confirmed cause

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. One commit added a wrong password and `no bgp default ipv4-unicast`. The second was confirmed, though it spares the neighbours above it.

**Cause.** The rules know no order, so they took it to end those sessions.

**Fix.** Below a neighbour, that line is not known.

**Test.** `FrrDialectTest`.
