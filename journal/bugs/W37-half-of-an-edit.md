# `impact` of half an edit was empty

**Found by** a model testing on-call work.

**How it showed.** `changes` listed a removal and an insertion, and one of the two ids had "0 rack pairs".

**Cause.** A cause matched by one record.

**Fix.** Neighbouring records of one line and revision are one change: see [W26](W26-restatements-as-changes.md). The script that showed it already
passed, since `why` had come to name that removal. The other half was still empty.

**Tests.** `LossSearchTest.bothHalvesOfAnEditHaveItsImpact`.

**Cost.** A few reads by id.
