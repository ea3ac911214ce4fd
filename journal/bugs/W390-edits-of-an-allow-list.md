# W390: several edits of an allow-list were not told apart

**Found by** a model, with random filters (9 of 3,000 seeds from 9420000).

**How it showed.** `why` left out removed permits, named a harmless edit, or gave the wrong relation, and `impact` charged harmless edits.

**Cause.** There were several.

| Seeds | Cause | Fix |
|---|---|---|
| 78, 1335 | The permits replace an old default deny only if one undo ends the loss. A renumbered deny takes two | `WhatBeganIt` does not count idle edits |
| 1390, 2565 | `IdleEdits` compared a replay, which leaves out unused ports, with the recorded trace, which has them | It compares two replays |
| 750, 1474 | Older outages were set aside only if all were there already, or all had been permitted past | Each may have either reason |
| 435 | A permit was moved to another port and then removed. No undo of it ends both outages, so only the default deny was named | They are separate losses |
| 2665 | A new default deny was shown to be in use by the drops of packets that were lost anyway | It displaces another outage only by its own headers' drops. Here the counts leave that open, and the answer is incomplete |
| 2466 | A discard's shared counter was taken for no doubt, and an idle port was named | As for a deny, the answer is incomplete |

**Fix.** See the table.

**Test.** `RandomFiltersTest.severalEditsOfAnAllowListAreToldApart`.

**Cost.** One more replay for an edit of a faulty line.

**What failed.** Commit 53daac71 was suspected, but it only formats one file. Judging every outage by its own headers' drops mended 2665 too, but made 54 of 1,000 answers incomplete, against 37 before and 41 with this fix.
