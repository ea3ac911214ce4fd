# A change that was taken back on its way is never tried in force

**Found by** a model running generated incidents (seed 84000011).

**How it shows.** A link is shut and, before that has reached the switches, opened again. An old shutdown is confirmed beside it, although without that one the new one would have lost the packets too.

**Cause.** Other timings are cuts in time. The undoing reached the first app before the shutdown reached the last, so no cut has the shutdown in force everywhere.

**Not fixed.** Cutting before each app's reaction to the undoing turned four of the seed's eight wrong answers into incomplete ones, and left four.

**Tests.** `HardMomentsTest.aChangeThatWasTakenBackOnItsWayIsTriedInForce` is expected to fail.
