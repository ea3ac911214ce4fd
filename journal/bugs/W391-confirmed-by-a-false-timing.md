# W391: a cause was confirmed by a timing that the fabric did not have

**Found by** a model running generated incidents.

**How it showed.** Seed 94200009, moment 17.091896. An undo counted on a repair, two seconds old, whose write a drain had hidden.

**Cause.** A hidden change counted as settled after twice the time that its statements took, though the very entry was then taking longer to follow another change.

**Fix.** A hidden change also stays open for as long as the failing path's late entries take. The answer is `in_flight`, and names the two true causes: no record says when that write would have come.

**Test.** `HardMomentsTest.aConfirmedAnswerRestsOnNoTimingThatTheRunLacked`.

**Cost.** More answers are `in_flight` while a repair is on its way.
