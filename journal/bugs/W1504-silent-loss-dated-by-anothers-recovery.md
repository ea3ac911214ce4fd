# W1504: a silent loss was dated by another switch's recovery

**Found by** a model testing silent loss across gaps. 8d13d32 has it too.

**How it showed.** Two spines lost packets from second 10, and one recovered at 40. The other's agent had been away for 2 s. The answer was complete, with `began` 40.

**Cause.** `SilentPlaces.lossyAt` gave no intervals for a switch with any unknown count. `Turns` read that as "it lost nothing".

**Fix.** It gives the intervals in which the switch is seen to lose. A cut carries the lacks of the very intervals in which it takes a switch to have lost none.

**Test.** `SilentLossTurnsTest.aGapWhileBothLosePacketsNeitherPlacesNorDatesTheLoss` gave 40 before. The finder's script passes, with `began` 10.

**Cost.** An answer is incomplete if a switch has a gap where a cut takes it to have been sound.

**Wrong guess.** That the test would give 10 too. Its gap is at an end of the pair, where the loss may have paused unseen, so `began` is null.
