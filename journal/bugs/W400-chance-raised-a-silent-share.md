# W400: chance carried the share of a silent loss past the true one

**Found by** a model running generated incidents.

**How it showed.** Seed 93100076, moment 9.962318: 0.282, where 0.168 was counted and the true rate was 0.25.

**Cause.** A count of few packets is raised to the tables' share times the rate at the losing switches. That rate is a sample too: 0.56, for a true 0.5.

**Fix.** It is raised only by the least rate that the sample allows.

**Test.** `HardMomentsTest`, that seed.

**Cost.** A share from one second stays nearer to its count, which is how `share` is defined. No estimate from so few packets is always within 0.03 of the rate.

**What failed.** Never raising it broke `SilentLossEdgesTest`: a switch that loses all it receives does show its share.
