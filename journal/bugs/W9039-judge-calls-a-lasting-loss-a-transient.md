# W9039: the judge called a loss a transient that rerouting would never have ended

**Found by** a model running `sim generate --count 40 --seed 1`: seed 24 had 3 wrong answers. It was first seen beside other work, and is there without it.

**The judge was wrong.** A route is pinned through agg-1-1, whose link to the destination fails. The pinned link flaps, so packets reach the dead member only from 4.316 to 4.887.
The judge asked whether rerouting would have ended that leak without the next flap, saw the member go, and called it a transient.
But it was the group's only member, and the pin stays. The packets would have gone on dying at that switch, for lack of a route.
docs/diagnosis.md counts "every place to which it moved the loss". The answer named the pin and the failure, and was right.

**The fix.** `wouldBeRerouted` is false if another leak begins at that place as the member goes, and rerouting does not end that one. The leak is then a fault.
Calling it doubtful would have accepted both answers, and so was not chosen.

**What failed.** A hand-written story for the test passed with the old judge too, so the test uses the seed.

**Tests.** `OracleTest.aDeadMemberIsNoTransientIfReroutingWouldLeaveNoRoute`, and the seed in `HardMomentsTest`. See also [the survey](W9041-undo-confirmed-by-another-timing.md#the-survey).
