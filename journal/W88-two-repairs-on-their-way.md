# While two repairs are on their way, the mended cause is named

**Found by** a model running generated incidents (seed 91000121).

**How it shows.** Two switches are drained and undrained, on a network that takes two minutes to follow. Asked live, just after the first undrain has reached its last switch, the answer names the first
drain alone, where the second keeps the loss going. Asked afterwards, it names the second, and is `in_flight`.

**Cause.** Not traced. The live answer lacks the entries' next versions, which show what they had not seen.

**Not fixed,** and not tried, for lack of time.

**Tests.** `HardMomentsTest.ofTwoRepairsOnTheirWayTheLaterOnesFaultIsNamed` is expected to fail.
