# W6652: without counts, "0 rack pairs lost packets"

**Found by** a model that held the lists to `why`. `impact` and `losses` said so of a line that lost 19,800 packets, on switches that do not count.

**Cause.** A list could not tell a pair that sent nothing from one that nobody counted.

**Fix.** Such a pair is `uncounted`, and the text says "an unknown number".

**Test.** `AnswerWordsTest.withoutCountsNoPairIsSaidToHaveLostNothing`.
