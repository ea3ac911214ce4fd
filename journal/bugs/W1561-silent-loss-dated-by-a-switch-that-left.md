# W1561: a silent loss was dated by a second switch that had recovered

**Found by** a model testing the fix of [W1504](W1504-silent-loss-dated-by-anothers-recovery.md), which caused it. It showed in 1 of 160 histories.

**How it showed.** One spine lost packets from second 12. Another did from 27 to 42, and its agent was away from 32. A window from 43 to 49 named the first, with `began` 27.

**Cause.** The run was now cut where the second joined. It could not be cut again where that one left, and a cut that was not made carried no lack.

**Fix.** A run with several places lacks each one's unknown counts after its last seen loss, cut or not.

**Test.** `SilentLossTurnsTest.aSwitchThatJoinedAndLeftUnheardDoesNotDateTheLoss` failed before. The finder's script passes.

**Cost.** Such a window has no `began`, or is incomplete, though the first spine's own counts would give 12. 183c517 gave that.
