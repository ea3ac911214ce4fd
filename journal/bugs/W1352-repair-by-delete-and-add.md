# W1352: a repair that deletes and then adds hides the cause

**Found by** a model testing the fixes of the adapters.

**How it showed.** On Open vSwitch, a route's line was changed to `drop`. Its repair was deployed by `del-flows` and, 1.5 s later, `add-flows`. The answer was a complete `unexplained` (2 of 2 at 8d13d32).

**Cause.** The loss ends with a moment of `no_route`, and the diagnosis explained that last state. The deletion has no origin, and undoing it only brings back the drop, so nothing was a cause.

The [attempt at N1220](N1220-held-removal-never-recorded.md) spread it to commands 50 ms apart, and once in six runs the repair itself was blamed. That attempt was undone.

**Fix.** In `Spell`, a removal with no origin is the repair's first step if its entry was losing the packets, the repair then writes the same key, and nothing else alters the loss in between.
Causes and symptom are those of the moment before it. If such a removal leaves a loss with no cause in any other way, the answer is incomplete.

**Not chosen.** To explain an earlier moment whenever the last has no cause. A sound route that was deleted by hand would then be hidden, and a default that discards in between would still be blamed.

**Test.** `RepairByDeleteAndAddTest`; 9 of its first 10 cases failed before. The script on Open vSwitch names the line, with the commands 1.5 s and 50 ms apart.

**Cost.** The answer is incomplete, though the records may decide it, if the repair gives the entry another key, or if the window begins after the deletion and before the repair is saved.
