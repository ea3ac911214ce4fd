# When the lines of one repair reach a switch together, one fault is left out

**Found by** a model running a checker of random histories with several prefixes (seed 5200003).

**How it shows.** Two faults are mended by two lines of one commit. Both lines reach the first switch at the same instant, and one needs a second switch too. Afterwards the answer describes the whole loss,
names only the fault that lasted longer, and is complete.

**Cause.** From reading `Spell.ending`: another line counts as part of the repair only if it lessened the loss strictly before the last line first took effect. Otherwise the causes are those of the spell's last moment.

**Not fixed.** Counting another line that takes effect at the same instant makes the test below pass. It changes the moment for any repair of several lines, and there was no time to run the other tests on it.

**Tests.** `SeveralPrefixesTest.bothFaultsAreNamedThoughTheLinesOfTheirRepairReachASwitchTogether` is expected to fail.
