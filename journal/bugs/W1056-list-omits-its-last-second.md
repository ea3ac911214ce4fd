# W1056: beside an open fault, `losses` left out the window's last second

**Found by** a model testing the answers. Complete lists had 0 silent packets for 400, and 800 for 1,200.

**Cause.** With an open fault, `why` waits for no counts and looks only at those that had closed by the window's end. Lists shared that short cut.

**Fix.** `Losses.whollyCounted`. A list ends 3 s ago at the latest, so its counts are due.

**Test.** `LossSearchTest.aListCountsItsLastSecondBesideAnOpenFault`. **Cost.** None.
