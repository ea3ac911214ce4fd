# While two repairs were on their way, the mended cause was named

**Found by** a model running generated incidents (seed 91000121).

**How it showed.** Two switches are drained and undrained, on a network that takes two minutes to follow. Asked live, just after the first undrain has reached its last switch, the answer named the first
drain alone, where the second kept the loss going.

**Cause.** The second drain found its member gone already, so no record shows it or its undoing there. The replay without the first drain took the second undrain to have arrived.

**Fix.** That of [W86](W86-hidden-change-counts-as-arrived.md). The second undrain is under way, the replay fails without it, and the answer is `in_flight`. Its best guess is still the first drain: live, the records fit both.

**Tests.** `HardMomentsTest`, seed 91000121. It failed before.

**Cost.** See W86.
