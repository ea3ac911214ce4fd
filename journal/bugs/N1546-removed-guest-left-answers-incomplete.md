# N1546: a guest that was removed with its port left `why` incomplete for good

**Found by** a model testing N1300's fix, on real FRR.

**How it showed.** A guest with a host route on `tap0` answered one ping, and `tap0` was deleted. Every later answer was `unknown`, with no ping lost. `--harmless 'dev tap'` did not match the entry.

**Cause.** `FormerRoutes` forgot a host only once it answered elsewhere. Its text named the port without `dev`, unlike the route's own entry.

**Fix.** A host is forgotten when its port is no longer among the kernel's interfaces. A port that is only down, or a listing of them that failed, keeps the doubt. The entry says `on dev tap0`.

**Test.** `FormerRoutesTest.orUntilTheirPortIsRemoved`.

**Cost.** A routed port that is removed or renamed by mistake looks like a retired guest's, so its servers are vouched for, as before N1300's fix. `no_fault` states that as assumed.
