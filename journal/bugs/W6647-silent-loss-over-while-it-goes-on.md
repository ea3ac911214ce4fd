# W6647: silent loss was "over" while a later pair lost packets

**Found by** a model that held the lists to `why`. Under 51 racks a spine dropped silently. A second pair began to send, and the first was steered away.

**Cause.** A leak's pairs were those that lost packets in its first 5 s.

**Fix.** All pairs are summed over the whole leak, 5 s at a time.

It came back as a needless `incomplete`. The fix of W6453 has an idle switch open its counts with a gap. The list asked for every switch's counts of the whole window, though it asked for none of a switch that never counts. `MissingCounts` now excuses the time before a device's first count. If others count packets for it then, `why` is asked about their pair, and names the gap.

**Cost.** A stream's coverage does not keep a gap's reason, so counts that were dropped from a device's very first second on are excused too.

**Test.** `WideIncidentsTest.silentLossGoesOnWithAPairThatBeganToSendLater`, `aSwitchOwesNoCountsBeforeItsFirst`.
