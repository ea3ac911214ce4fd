# W500: `why` never ended about an outage with several repairs

**Found by** a model running generated incidents on [the refused work](../decisions/refused-work.md). Its fix was lost. The same seed, 94200205, hangs on 1c5b57d too, five seeds past the end of the run in docs/accuracy.md.

**How it showed.** `sim generate --seed 94200205 --moment 300` was still running after 50 s, when three other moments had ended within 17. A thread dump of the whole seed, after 100 s, was in `BeforeRepairs.beforeAll`.

**Cause.** That loop explains the outage just before the first sign of a repair, and repeats while the explanation has such a sign. It trusted each explanation to be of an earlier moment than the last, and nothing ensured that.

**Fix.** Each step must go back before a strictly earlier sign.

**Test.** `HardMomentsTest.steppingBackBeforeRepairsComesToAnEnd`.

**Cost.** None. That answer is now `in_flight` and names the true cause. It is asked 95 s after the outage ended, so it may be needlessly incomplete; that was not followed up.
