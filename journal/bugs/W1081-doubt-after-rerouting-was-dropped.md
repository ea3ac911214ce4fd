# W1081: a failure was confirmed as the only cause, on a guess

**Found by** a model running generated incidents.

**How it showed.** Seed 27010902, moment 3.2445. A rack's second uplink dies, and a spine behind the first. The first uplink's old failure was not named.

**Cause.** At the moment every replay meets the dead member, so `Incidents` looks again after rerouting. That look was `in_flight`, found no further cause, and was thrown away with its doubt.

**Fix.** Where rerouting moved the loss, what the later look lacks, the answer lacks.

**Test.** `HardMomentsTest`, that seed.

**Cost.** The answer is `in_flight`: no record says when the revived switch would have dropped the dead spine.
