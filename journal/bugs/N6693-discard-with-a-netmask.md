# N6693: a discard with a netmask was misread

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. `ip route 10.1.22.0 255.255.255.128 blackhole` passed, and `why` did not name it afterwards.

**Cause.** The pattern took the mask for the next hop.

**Fix.** An address with no length always takes the next word as its mask.

**Test.** `FrrDialectTest.readsALineAsFrrDoes`.
