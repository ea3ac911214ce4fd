# W168: standing loss was listed with an open port, or another fault's symptom

**Found by** a model, with random histories of filters and a brute-force truth.

**How it showed.** In `context.earlier`, a default deny went on losing a port that had got its permit. Behind a newer blackhole, it was a `discard` since the first record.

**Cause.** It was described at the last moment when it was alone, or else where its packets died at the window's end.

**Fix.** It has only the headers that it still loses. If another fault hides it all through the window, it is described from just before that, as predicted. One that was mended has its end, though another fault keeps a few of its headers.

**Tests.** `MixedFiltersTest.standingLossIsListedWithoutAPortThatHasBeenOpened` and `andWithItsOwnSymptomBehindAnotherFault`, seen to fail without the fix.

**Cost.** None measured.
