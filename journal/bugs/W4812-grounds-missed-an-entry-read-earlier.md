# W4812: a judged outage could miss an entry that had been read earlier

**Found by** reading, in the review that found [W4811](W4811-a-rule-that-reads-a-switchs-table.md). No wrong answer was shown.

**Cause.** `Grounds` counts a switch's entries only while candidates are explored, and `RecordedState` noted a key only at its first read. An entry that was first read elsewhere, and then used in the exploring, was never checked for a later asker.

**Fix.** The first fix noted the key at each use in `RecordedState`, and was incomplete: `BatchedReads.readVersions` and `KeyEvidence` had memos too. `Judgement` and `Grounds` were then [deleted](../decisions/judging-an-outage-once.md#why-it-was-deleted).

**Test.** `AskingAgainTest` compares one node's answers at several moments with a new node's. No test showed a wrong answer from this cause.
