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

**What is left.** A lost device that returns after more than a week: `evenAfterMoreThanAWeek` is expected to fail.
