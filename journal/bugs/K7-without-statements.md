# K7: wrong answers where controllers make no statements

**Found by** a model running `sim generate --without-statements`. Two seeds were wrong.

**How it showed.** In 71000034 a prefix was withdrawn and announced again several times. One withdrawal rolled out slowly, and the next reached the source's switch first, so the slow one was never written there. `why` confirmed the later ones. Without them the slow one would have come, and lost the same packets.

**Cause.** The guess that an undone change had overtaken another was made only for apps with statements, which say what is pending.

**Fix.** Without statements, the entry's own versions tell: it shows the undone change, and not one made up to 5 s before. While writes are seen to be slow, the replay is repeated with what that one would have given the entry (`UndoResults.byAnOvertakenChange`). No record says when it would have come, so a disagreement is `in_flight`.

71000052 left out a switch whose repair ended the loss. The fix for [K6's 93100091](W831-overlapping-faults.md) makes it `in_flight` once the loss is over. Three earlier moments stayed wrong. Now `InFlight` also doubts an answer if a late entry that matters waits for the repair of a failure which is not named.

**Test.** `UnstatedMomentsTest`.

**Cost.** Those answers are incomplete, and still lack a cause. On 30 seeds from 71000030 the first rule touched one answer of 1,200. The second was run on three of those seeds, and touched only the three wrong answers.

**A wrong guess.** That such an entry is among the late ones. A route that a full table has refused never is.
