# W926: a lost device's gap ended at the restore, and not at its return

**Found by** a model testing exports, restores and upgrades.

**How it showed.** `changes` was complete and empty for the time between, in which a link had gone down.

**Cause.** `Origin.unknownBefore` took the time after the restore, and before a first incarnation, for empty.

**Fix.** For a writer that numbers its own incarnations, the gap lasts until it returns.

**Tests.** `BackupTest.nothingVouchesForHistoryThatWasLoadedAfterTheBackup`.

**Cost.** In a restored cluster, a new JSON writer that does not begin with incarnation 1 has a gap until it began.

**What failed, and what is left.** Agents are unchanged. Every device that an agent ever adds to a restored cluster gets the same number as a lost one, so each new switch would make all lists since the restore incomplete. The agent would have to say whether it had run before.

## The second fix

An agent cannot say that: by default it has no spool, and it is restarted for the new cluster. So the records cannot decide, and the answer has to be incomplete.

| The gap ends at | Trouble |
|---|---|
| The restore | The bug |
| The device's beginning | A switch that is added a year later makes that whole year's lists incomplete |
| **Its beginning, but at most a week after the restore** | Chosen. docs/backup.md asks for the agents to be back by then |

**Tests.** `RestoredOriginTest.aLostAgentsGapLastsUntilItReturns`. `BackupTest` demanded the opposite of one moment, and now demands the gap and its exact end.

**Cost.** A device that an agent adds to a restored cluster has a gap of up to a week more.

**What was left.** A lost device that returns after more than a week.

## The third fix

"The records cannot decide" was true only of the device's own. The fabric's description often can.

| Rule | Trouble |
|---|---|
| The gap always lasts until the device begins | A year of incomplete lists for each new switch |
| An operator says that all are back | A new step, and a wrong one gives a wrong answer |
| New if the inventory was ever known without it | An inventory that says `restated` and then lists its switches makes them all new, by a millisecond |
| No gap only while it was not yet listed | Each switch that is listed before it is racked leaves a gap for good |
| **The gap lasts, unless the description was back for a week without the device, and then named it by the end of the device's own first week** | Chosen. No gap is shorter than under the second fix |

The adapters' inventory names no spine and no `SWITCH.kernel`, so a neighbour's `link` counts too, and a kernel goes by its switch. Sweeps keep those records, so each replica works the verdict out (`NewDevices`), and nothing new is stored.

**Tests.** `RestoredOriginTest.evenAfterMoreThanAWeek`, which failed before, and `NewDevicesTest`.

**Cost.** A new device that nothing names has the whole gap, and any has for a moment after a node's start. Such a node reads the inventory once.
A device that ran unlisted in the old cluster, stays both away and unlisted for over a week, and is listed only then, counts as having joined then. Nothing recorded tells it from a new one.
