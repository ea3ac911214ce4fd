# W412: an upper bound was given as the counted share

**Found by** a model running generated incidents.

**How it showed.** Seed 133000059, moment 19.835414: 626 of 3,500, where 624 were lost.

**Cause.** The packets of a shared counter gave 620 to 626. Bounds within 1% passed as exact.

**Fix.** A share is exact only if its bounds meet. Otherwise it is from a time when the counter was its own, or has `share_bounds`.

**Test.** `HardMomentsTest`, that seed.

**Cost.** More shares have bounds.
