# W393: a joint cause was left out just after it was undone

**Found by** a model running generated incidents.

**How it showed.** Seed 94200131, moment 4.6015. A port stayed down after its neighbour came back, and came up only with the removal of a shutdown.

**Cause.** The answer was taken from before the neighbour's repair. No app had recorded the shutdown by the moment, so nothing led to it.

**Fix.** If a port that is late after a repair at last comes up with a line's change, the answer is `in_flight`. It still does not name that line.

**Test.** `HardMomentsTest.aJointCauseIsNamedUntilItsUndoingArrives`.

**Cost.** Such an answer stays incomplete.
