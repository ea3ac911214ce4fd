# W2100: a kept incident said that no pair was losing packets

**Found by** a model that held warm nodes' answers to a restored backup's, in `agents_in_faults` with seed 2: see [the run](../runs/shortcuts-under-faults.md). ca6e27d9 has no `incidents`.

**How it showed.** A complete list gave `losing: 0` for a discard whose drops had been counted for 4 s. Another node and the restored one gave 1.
The test makes it larger: 51 pairs begin to send into a filter that is three minutes old, and 30 s later the list still gives 0.

**Cause.** For a pair that `why` was asked about, a row takes that answer's word on whether loss was counted. A node keeps the answer for eight times the fault's age, and traffic was no reason to ask again.
So an hour-old fault on an idle pair could read as harmless for eight hours after clients came. Causes, times and `pairs` were right.

**Fix.** Kept verdicts note which of their pairs the counts showed to be losing, and are made again when that changes.

| Other option | Why not |
|---|---|
| Take `losing` from the counts alone | A pair's drops may be another incident's, which only `why` tells |
| Put all the suspect's losing pairs into the cache's key | A wide incident would be judged again whenever any of its pairs began or ceased to send. Only those asked about matter, since the others follow the counts already |

**What remains.** In a large fabric the present's counts are read in spans of 5 s that end 3 s ago, so `losing` may be 8 s behind. The case in the run was inside that, and the check can still report such a one. The cost of the extra questions was not measured.

**Test.** `WideIncidentsTest.aKeptIncidentFollowsItsPairsTraffic`, which holds a kept list to a fresh one's. It gave 0 for 51.
A wrong guess: that `losing` falls to 0 once the drops have left the window. `why` counts over the whole loss, so a fresh list keeps them too.
