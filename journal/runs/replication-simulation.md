# Long runs of the replication simulation, and the pitfalls behind its tests

| Test | Seeds | In the build | All passed, on a draft of commit 22d5a76 |
|---|---|---|---|
| `promisesHold` | As above: about 166,000 faults, 137,000 shards moved and 9 million acknowledged batches | 150 | 10,000 |
| `clonedWritersBreakNoPromise` | Rivals share a claim | 40 | 5,000 |
| `rivalWritersGoOnWithoutOneNode` | One node is killed, paused, cut off, slow or full to the end, and every writer must finish | 40 | 500 |
| `aNodeThatExpiresEarlyTakesNothingFromTheOthers` | One node drops counts and packets at once | 30 | 500 |
| `anyNumberOfClocksMayFreezeOrStep` | Any nodes freeze together, or have their wall clocks stepped | 25 | 500 |
| `wildClocksAndEarlyExpiryTogether` | Wild clocks and early expiry in one run | 10 | 4,000 |
| `promisesHoldInLargeClusters` | 9 or 12 nodes | 15 | 100 |

The larger counts are each of one run, and have not been repeated for every change since. `promisesHold` passed its 10,000 again at commit e0f27749.

The one allowance takes two faults. In 374 of the 5,000, a cloned device's shard also lost a disk, and the device [awaits an operator](../../docs/replication.md#beyond-one-failure).
All other writers must still finish, and nothing acknowledged may be gone.

## Known ways to lose data

| Pitfall | Tests |
|---|---|
| Acknowledging before sync | `DiskFaultTest#aSyncVouches*`, `PitfallTest#nothingIsAcknowledged*` |
| Retrying a failed sync | `DiskFaultTest#aFailedSync*`, `#aFullDisk*` |
| Unsynced directories and recovered tails | `DiskFaultTest#anUnsyncedNewFile*`, `#syncedEntriesSurvive*` |
| A torn tail taken for damage, or the reverse | `JournalTest`, `DiskFaultTest#damageInTheJournal*` |
| Short writes, interrupts and hidden exceptions | `DiskFaultTest#anInterruptedReader*`, `#syncedEntriesSurvive*`, `JournalTest#reportsAFailure*` |
| Zombie writers | `PitfallTest#aZombie*`, `#ofTwoRacingClaims*` |
| A wiped or old disk that votes | `OldDiskTest`, `PitfallTest#aWipedNode*`, `#norCanANode*`, `#anEmptiedNode*`, `RivalsTest`, `TwoLostDisksTest`, `GuessedEndTest` |
| Silence counted as absence, or waiting for everyone | `DenialTest`, `SlowPeerTest`, `PitfallTest#oneFrozenReplica*`, `#aSoleCopy*`, `RivalsWithoutOneNodeTest` |
| A stale commit mark, or the last survivor | `PitfallTest#aReplicaThatRestarts*`, `#anUnconfirmedEntry*`, `#theLastSurvivor*` |
| Retries that duplicate or swallow | `PitfallTest#aResend*`, `#aDeviceThatCountsFromOne*`, `RefusalTest` |
| Moves that race with deletion, and wrong maps | `MoveTest`, `WrongMapTest`, `NodeFilesTest`, `PlantedBugTest#aShardDeleted*` |
| A stale replica that answers as current | `PitfallTest#aReplicaThatWasPaused*`, `NodeTest#aNodeThatIsCutOff*` |
| A checkpoint ahead of its data | `StateHistoryPropertyTest`, which crashes at random moments and not between every two writes |
| Clock steps and frozen clocks | `ClockFaultTest`, `SuspendedAgentTest`, `PitfallTest#aClockThatSteps*`, `#twoNodesWhoseClocks*` |
| Overload that hides loss or never ends | `PitfallTest#underOverload*`, `FullMemoryTest`, the agent's `OverloadTest`, `scenarios/overload.yaml` |
