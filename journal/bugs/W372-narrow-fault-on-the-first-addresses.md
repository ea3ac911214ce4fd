# W372: an older line was named in place of a narrow fault and a wider one

**Found by** a model comparing old and new answers.

**How it showed.** The lower half of a rack was discarded, and then all of it. `why` named only an old detour.

**Cause.** `WhatBeganIt` mends the first failing branch first. Undoing the narrow discard only uncovers the wide one, and that counted as progress for denies alone.

**Fix.** It counts for any entry that drops packets.

**Test.** `GrowingLossTest.alsoIfItTakesTheRacksFirstAddresses`.

**Cost.** None.
