# W1235: a lost JSON writer passed for whole while it restated

**Found by** a model testing restores.

**How it showed.** A switch that the backup lacked took 6 s to restate its deny. Answers about those seconds were a complete `no_fault`, for good.

**Cause.** `Coverage` took the first incarnation at hand for the device's first, which has nothing to restate.

**Fix.** Where a restore's gap reaches that incarnation, it is a restart like any other. A device that is [known to be new](W926-lost-devices-gap-ends-at-the-restore.md) is spared.

**Test.** `RestoredOriginTest.aLostWritersReturnIsARestartAndSoAGapUntilItHasRestated`, which failed before.

**Cost.** In a restored cluster, a new device that does not begin with incarnation 1 is unknown until its `restated`, or for a minute if it never says so.
