# W926: a lost device's gap ended at the restore, and not at its return

**Found by** a model testing exports, restores and upgrades.

**How it showed.** `changes` was complete and empty for the time between, in which a link had gone down.

**Cause.** `Origin.unknownBefore` took the time after the restore, and before a first incarnation, for empty.

**Fix.** For a writer that numbers its own incarnations, the gap lasts until it returns.

**Tests.** `BackupTest.nothingVouchesForHistoryThatWasLoadedAfterTheBackup`.

**Cost.** In a restored cluster, a new JSON writer that does not begin with incarnation 1 has a gap until it began.

**What failed, and what is left.** Agents are unchanged. Every device that an agent ever adds to a restored cluster gets the same number as a lost one, so each new switch would make all lists since the restore incomplete. The agent would have to say whether it had run before.
