# K17: a paused or cut-off adapter stalls a router that has no relay

**Found by** a model reading the manual's caveats. It is the rest of [N01](N01-stuck-adapter-freezes-router.md).

**How it showed.** While its FPM socket is full, zebra finishes no route change and goes on advertising what it has lost. A paused relay does the same.

**Cause.** FPM puts its reader inside zebra's data plane.

**Fix and cost.** Those of [C685](C685-adapter-restart-crashes-zebra.md): the documented set-up only reads the kernel. Nothing in a paused process can
help a router that still sends FPM, so the adapter warns at each such connection.

**Test.** `StuckAdapterTest.aPausedAdapterDoesNotStallARouterThatIsSetUpAsDocumented`, which replaces the test of the relay, with the same 60,000 routes.
