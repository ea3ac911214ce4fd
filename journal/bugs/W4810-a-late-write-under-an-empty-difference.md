# W4810: a judged outage missed a second cause behind a late write

**Found by** a review of `Judgement`, before any release had it.

**How it showed.** A line denied the pair at the source, and its permit reached the destination 45 s later. A hand's filter then went in beneath that permit. A node that had judged the outage before the permit confirmed the line alone. Any other node named both.

**Cause.** `SwitchDifferences` compared the entries under a kept difference only if it was not empty. The destination's was empty until the permit arrived, so the repeated replay left the permit in place.

**Fix.** The entries are compared under every kept difference. What that costs a hit has not been measured. `Judgement` has since been [deleted](../decisions/judging-an-outage-once.md#why-it-was-deleted).

**Test.** `LaterSecondCauseTest.theLinesOwnPermitArrivesLateAndHidesAFilter`.
