# C1403: a router that is half a second late cost the answer

**Found by** a model that ran `RealFrrTest`'s faults with random gaps of up to 0.9 s between the steps, while three daemons at a time were paused for as long. 183c517 has it too.

After half a second the FRR adapter records that a router departs from its files. The search then meets entries that no undo takes away, or that only several undos do.

**How it showed.** A static loop's repair was applied a second after its commit. `why` timed out, in 3 of 6 such repairs, and alone gave `too_large` after 103 s.

**Cause.** The router held a next hop that the rules had given up. No set of undos ends that loss, so all were tried.

**Fix.** Rules 1 and 2. The three rules also end [C1404](C1404-late-spine-passes-for-a-second-cause.md), [C1405](C1405-first-second-of-a-loss-times-out.md) and [C1406](C1406-repaired-hijack-has-no-cause.md).

1. Where switches are watched from outside, a half-applied repair shows only the order in which they were heard. So an ended loss is first searched before its repair.
   That stands if nothing is lacking, the loss stayed the same until the repair took effect, and the repair took back its causes. Otherwise the last moment is searched as before.
2. No sets are tried where the last switch is `unsettled`, or a router holds an entry that came with the loss and that the rules have given up. The answer is `in_flight`.
3. If the last moment has no cause and nothing is credited with the end, rule 1 is tried for the changes that were taken back in the loss's last 5 s.

**Test.** `FabricTest.aLoopWhoseRepairIsSavedBeforeItIsAppliedIsPutDownToItsLine` failed before.

**Cost.** In rule 2's moments an answer that needs several undos names none. Most were incomplete already, but two unrelated faults are now named only once the route has settled. A repair that is saved and not applied keeps them unnamed for as long: [C1626](C1626-saved-repair-hides-a-second-fault.md).
While a static loop's repair is saved and not applied, the answer names no cause. It was `too_large`.

**Not taken.** Having the adapter ignore edits that it reads after a route went. A file may be saved a moment after it was applied, so such an edit can be the reason.
