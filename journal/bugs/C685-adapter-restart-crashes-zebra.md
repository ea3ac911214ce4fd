# C685: stopping the FRR adapter crashes zebra on EVPN leaves

**Found by** a model testing the adapters on FRR 8.4.4.

**How it showed.** With the manual's `socat` relay, stopping the adapter ended zebra on both leaves that had learned a remote router MAC.

**Cause.** FRR walks those MACs with a wrong pointer at each FPM connection (FRRouting/frr#17000). The relay passed every hang-up on, so zebra connected again.

**Fix.** The documented set-up has no FPM. The script that listed the kernel's routes for FRR 10 now supplies the whole table (`ListedRoutes`), and says so by
the word that ends each listing. [The decision](../decisions/routes-from-the-kernel.md) has the options.

**Tests.** `FrrAdapterTest.theDocumentedScriptNeedsNoFpmAndOutlivesTheAdapter`, and `RealFrrTest` with `-Dfrr.listed=true`.

**Cost.** A change is dated about 0.1 s late, the router lags by up to 1.5 s, and a table may have 100,000 routes. FPM is still read, with a warning, so that
existing set-ups go on; they stay at risk until they change over (C955). Refusing FPM would be worse: zebra crashes on connecting, and would do so again and again.

**Wrong guess.** The report's rule was a relay that holds zebra's side. The first connection crashes zebra just as well, so that would not have been safe.
