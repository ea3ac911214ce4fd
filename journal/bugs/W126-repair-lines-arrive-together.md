# When the lines of one repair reach a switch together, one fault is left out

**Found by** a model running a checker of random histories with several prefixes (seed 5200003).

**How it showed.** Two faults are mended by two lines of one commit. Both lines reach the first switch at the same instant, and one needs a second switch too. Afterwards the answer describes the whole loss,
names only the fault that lasted longer, and is complete.

**Cause.** In `Spell.ending`, another line counted as part of the repair only if it lessened the loss strictly before the last line first took effect. Otherwise the causes were those of the spell's last moment.

**Fix.** Another line counts too if it takes effect at that same instant.

**Tests.** `SeveralPrefixesTest.bothFaultsAreNamedThoughTheLinesOfTheirRepairReachASwitchTogether`, which failed before.

**Cost.** None measured.
