# A change that was taken back on its way was never tried in force

**Found by** a model running generated incidents (seed 84000011).

**How it showed.** A link is shut and, before that has reached the switches, opened again. An old shutdown was confirmed beside it, although without that one the new one would have lost the packets too.

**Cause.** Other timings were cuts in time, bounded for each entry by its own app's statement. The routing app had nothing to send and had stated the reopening, while the app that writes members had not.

**Fix.** That of [W86](W86-hidden-change-counts-as-arrived.md): the replay is repeated without the reopening, which is under way, and the answer is `in_flight`. Cutting before each app's reaction had been tried, and left four of eight answers wrong.

**Tests.** `HardMomentsTest`, seeds 84000011 and 94000044. Both were wrong before.

**Cost.** See W86.
