# W946: an unused port excused a quarantine on the same switch

**Found by** a model, with `NeutralChangesTest` (4 of 1,000 seeds from 77001000).

**How it showed.** A quarantine was named from an early window, and was `no_fault` from a later one.

**Cause.** Entries that a timeline first shows together make one class. One routine entry made all of it unused, and an unused class is not followed back.

**Fix.** Routine entries must take all the class's headers.

**Test.** `HarmlessLossTest.anUnusedPortOnTheSameSwitchDoesNotExcuseAQuarantine`.

**Cost.** Such a class is followed back.
