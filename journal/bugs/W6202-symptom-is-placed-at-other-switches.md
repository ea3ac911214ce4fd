# W6202: "discarded at" listed a switch that denies

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** One line put a discard route on two spines and a deny on the third. The answer said that the packets were discarded at all three.

**Cause.** `symptom` was that of most branches, and `at` was of all of them.

**Fix.** Both come from the same branches. The other places are in `trace`.

**Test.** `DetailsTest.thePlacesAreThoseOfTheSymptom`. The judges of `sim generate` and of the random filters had wanted all places. The first now wants each place of the symptom and no other, and that no other symptom takes more packets. The second lets a share have drops of other symptoms elsewhere only if they began with the loss or as it grew.

**Cost.** 13 pinned answers list fewer places.
