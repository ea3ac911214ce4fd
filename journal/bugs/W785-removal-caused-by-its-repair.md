# W785: a withdrawal was put down to the insert that repaired it

**Found by** a model testing rules and citations.

**How it showed.** A line went while its writer was down. A switch withdrew the route, citing the line by key, and the line was put back 2 s later. `explain` was complete with the repair as the only cause.

**Cause.** With no current version, the next edit passed for the key's first. A restart removes keys without a record.

**Fix.** After a restart the key's earlier versions are read. If it had any, a later edit explains only an addition, and has a rival unless it has the entry's value.

**Tests.** `QuickEditsTest.aWithdrawalAfterALineWentWithARestartIsNotPutDownToItsRepair`.

**Cost.** One more read for a citation that finds no current version on a device that has restarted.
