# W6161: an outage that returned stayed "over"

**Found by** a model that held the lists to `why`. A line's entries were deleted by hand and placed again. `why` said that the loss went on, and a complete list that it had ended.

**Cause.** The list asked `why` one question for each pair, about the time when it first left the drop. An answer is about one spell.

**Fix.** `PairSpells` gives all of a pair's spells from the `Losses` that `losses` and `impact` use, and `why` is asked about each. See [every-spell.md](../decisions/every-spell.md).

**Cost.** One more trace for each pair that is judged.

**Test.** `IncidentListTest.anOutageThatReturnsIsOpen`.
