# W906: a removal from before a gap keeps the blame, though the route came and went again in it

Found by a model testing late spools, in complete answers of `why` and `explain`.

**Cause.** A restated entry cites its present cause, but an absence cites nothing, so both took the last removal that they had.

**Fix.** Without a declared rule, they are incomplete if lines of the cause's kind were edited twice or more during the gap: once to bring the entry back, and once to take it.
Doubting every gap would leave any missing route in doubt after any restart.

**Test.** `UnheardSwitchesTest.aRemovalBeforeAGapKeepsTheBlameUnlessEditsInItMayHaveRepeatedIt`. **Cost.** Two unrelated edits have the same effect.

**Not covered.** A repeat by lines of another relation, by events or by deploys. And `explain` of a key that came and went wholly in the gap is still empty.
In `UnheardSwitchesTest`, `aRemovalBeforeAGapIsInDoubtIfEventsInItMayHaveRepeatedIt` and `aKeyThatCameAndWentInAGapIsNotExplainedAsNeverThere` are expected to fail.
