# C43: `device retire` took the number of the device's next start, and did not say so

**Found by** a model testing the operator's tools.

**How it showed.** A JSON writer that counts its starts returned as incarnation 2 after it was retired, and was refused: "this id is already recorded with other content". Nothing was lost.

**Cause.** The retirement is recorded as the next incarnation, and no page or message said so.

**Fix.** The command prints the number that a returning writer must exceed, and the manual says why. The refusal itself cannot go: a retirement is a record of that device, and an id has one content.

| Where else it could go | Why not |
|---|---|
| At the end of the last incarnation | A writer that was only cut off returns with records under those very ids |
| A very high incarnation | No later start could exceed it |
| Another device | Stored retirements, and nodes of 0.1.0, have it here |

Agents claim a free number, and the documented JSON writer uses the time, so neither meets this.

**Test.** `RecordingTest.aSilentDeviceLagsUntilItIsRetiredAndKeepsItsHistory`. The finder's script, which expects the number to be free, still fails.

**Cost.** None.
