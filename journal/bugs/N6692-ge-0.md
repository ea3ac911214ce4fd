# N6692: `check` read `ge 0` otherwise than FRR

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. `permit 0.0.0.0/0 ge 0` passed, and then matched only the default route.

**Cause.** To FRR a bound of 0 is no bound.

**Fix.** The reader does the same.

**Test.** `FrrDialectTest.readsALineAsFrrDoes`.
