# W6151: `check` passed a line that only moved

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A peer-group's definition went below its uses. FRR refused those, and had no neighbour.

**Cause.** The same tuples on both sides were taken for no change.

**Fix.** Lines whose tuples stay must keep their words, number and order, unless their place says nothing (`HiddenEdits`). That also holds for a line that moves between two hunks, which the first fix missed.

**Test.** `ConfigPatchTest.anEditThatChangesNoTupleIsNotUnderstood`, `soIsOneWhosePlaceAmongLinesThatAreNotShownMatters`.

**Cost.** A harmless move of a neighbour's line is now exit 3.
