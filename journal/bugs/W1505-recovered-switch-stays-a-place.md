# W1505: a switch that had recovered was still a place of a silent loss

**Found by** a model testing silent loss across gaps. 8d13d32 has it too.

**How it showed.** Two switches lost packets, and one recovered. Its agent had been away for 2 s. A minute later both were named, with a share of 0.53 for 0.33.

**Cause and fix.** Those of [W1504](W1504-silent-loss-dated-by-anothers-recovery.md). Here the empty list kept the run from being cut.

**Test.** `SilentLossTurnsTest.aGapWhileBothLosePacketsNeitherPlacesNorDatesTheLoss` and `oneAfterASwitchWasMendedIsNamed` named both before. The finder's script passes.

**Cost.** W1504's.
