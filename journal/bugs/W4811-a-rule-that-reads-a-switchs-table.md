# W4811: a judged outage missed a change in a switch's table that a rule reads

**Found by** a review of `Judgement`, before any release had it.

**How it showed.** A rule would deny the pair if a port of another switch was down and the faulty line was absent. After that port went down, a node that had judged the outage still confirmed the line alone. Any other node named both, unconfirmed.

**Cause.** `Grounds` leaves out the switches' entries, since each asker traces the replays again. But a trace meets only the switches on the way, and a rule may read any.

**Fix.** A search is not kept if a replay's rules read a switch's table. `Judgement` has since been [deleted](../decisions/judging-an-outage-once.md#why-it-was-deleted).

**Test.** `LaterSecondCauseTest.aPortThatOnlyTheReplaysRulesReadGoesDown`.
