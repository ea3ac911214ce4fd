# C1405: a question about a loss's first second timed out

**Found by** the model that found [C1403](C1403-half-applied-repairs-on-real-routers.md), in the same runs. 183c517 has it too.

**How it showed.** A question about the first second of a removed `network`'s loss timed out.

**Cause.** Each router's kept next hop needed an undo of its own, among some twenty old candidates.

**Fix.** Rule 2 of [C1403](C1403-half-applied-repairs-on-real-routers.md): no sets are tried while the last switch is `unsettled`.

**Test.** `FabricTest.noSetsOfCausesAreTriedWhileTheAdapterLooksForWhyARouteWent` failed before.

**Cost.** An answer that needs several undos names none at such a moment.
