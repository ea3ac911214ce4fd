# T1112: `EndlessRulesTest` failed on starved cores

**Found by** two models running the diagnosis tests on cores with about ten jobs each. Cases that need some 7 s of a core passed their 50 s.

**Cause.** The 50 s are there to show that a replay's count of steps stops it, and not its last resort, a minute of its thread's CPU time. But they were measured on the wall clock. The product was right.

**The fix.** The test allows the same 50 s, of the CPU time that the product goes by. It still has a limit by the wall clock, of ten minutes.

**Cost.** None.
