# C1403 to C1406: a router that is half a second late cost the answer

**Found by** a model that ran `RealFrrTest`'s faults with random gaps of up to 0.9 s between the steps, while three daemons at a time were paused for as long. All four were in 183c517.

After half a second the FRR adapter records that a router departs from its files. The search then meets entries that no undo takes away, or that only several undos do.

| | How it showed | Cause | Fix |
|---|---|---|---|
| C1403 | A static loop's repair was applied a second after its commit. `why` timed out, in 3 of 6 such repairs, and alone gave `too_large` after 103 s | The router held a next hop that the rules had given up. No set of undos ends that loss, so all were tried | Rules 1 and 2 |
| C1404 | A removed `network` was repaired, and the answer stayed `in_flight` | One spine was heard late, so the leaf's route went unexplained. With the repair half applied, that entry passed for a second cause | Rule 1 |
| C1405 | A question about the first second of that loss timed out | Each router's kept next hop needed an undo of its own, among some twenty old candidates | Rule 2 |
| C1406 | A repaired hijack had no cause: `too_large` or `in_flight` | Another file was saved while the repair spread. So the adapter credited nothing with the last route's going, and no repair was known | Rule 3 |

1. Where switches are watched from outside, a half-applied repair shows only the order in which they were heard. So an ended loss is first searched before its repair.
   That stands if nothing is lacking, the loss stayed the same until the repair took effect, and the repair took back its causes. Otherwise the last moment is searched as before.
2. No sets are tried where the last switch is `unsettled`, or a router holds an entry that came with the loss and that the rules have given up. The answer is `in_flight`.
3. If the last moment has no cause and nothing is credited with the end, rule 1 is tried for the changes that were taken back in the loss's last 5 s.

**Tests.** Four in `FabricTest`, one for each. All failed before.

**Cost.** In rule 2's moments an answer that needs several undos names none. Most were incomplete already, but two unrelated faults are now named only once the route has settled. A repair that is saved and not applied keeps them unnamed for as long: [C1626](C1626-saved-repair-hides-a-second-fault.md).
While a static loop's repair is saved and not applied, the answer names no cause. It was `too_large`.
After C1406 the loss is described by its last remnant, a loop, and no repair is shown.

**Not taken.** Having the adapter ignore edits that it reads after a route went. A file may be saved a moment after it was applied, so such an edit can be the reason.
