# W906: a removal from before a gap keeps the blame, though the route came and went again in it

Found by a model testing late spools, in complete answers of `why` and `explain`.

**Cause.** A restated entry cites its present cause, but an absence cites nothing, so both took the last removal that they had.

**Fix.** Without a declared rule, they are incomplete if the gap holds a change of any of the removal's base causes, or two changes of its kind: one to bring the entry back, and one to take it.
For events those must be a recovery and then a failure. `explain` of a key with no record names any earlier gap of its device.

**What failed.** The first fix counted only config lines, and needed two even if the cause itself had been undone. Doubting every gap would leave any missing route in doubt after any restart.

**Tests.** In `UnheardSwitchesTest`, `aRemovalBeforeAGapKeepsTheBlameUnlessEditsInItMayHaveRepeatedIt` and the four after it. The last, as first written, could not pass:
its fixture moved both records to the gap's end, so the key was recorded after all. It now restarts the switch.

**Cost.** Two unrelated edits have the same effect. A mistyped key of a device that has restarted gives an incomplete answer, where it gave an empty one.
