# K50: sweeps had not been checked together with power loss (a lead; nothing found)

**Noted by** the model that listed the known bugs, from the manual's own words.

**Tried** at 183c517, with a shim that undoes each node's unsynced writes and names at a chosen call, on busy cores.

| Run, with short retention | Cuts | Acknowledged | Missing |
|---|---|---|---|
| Three nodes | 6 | 14,512 | 0 |
| With a disk error before each cut | 3 | 72,713 | 0 |
| Four nodes, while one is drained and added | 3 | 891 | 0 |

The runs had no packets or counts, and did not check that a cut fell inside a sweep. `SweepFaultsTest.aNodeMayFailAtAnyStep` covers each step in virtual time.
