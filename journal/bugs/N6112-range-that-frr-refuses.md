# N6112: `check` passed an entry that FRR refuses

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A list's only entry got a `ge` below its length, and the leaf accepted no route.

**Cause.** The reader did not check the range.

**Fix.** A line is known only if its values are in range.

**Test.** `FrrDialectTest`.
