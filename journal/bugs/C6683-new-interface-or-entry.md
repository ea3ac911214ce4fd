# C6683: `check` could not tell for a new interface or an empty entry

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A loopback's address, and a route-map's empty last entry, were exit 3.

**Cause.** An `interface` heading was an unknown line, and an `exit` was understood only after a body.

**Fix.** Both are understood.

**Test.** `ConfigPatchTest.aNewInterfaceAndAnEmptyEntryAreUnderstood`.
