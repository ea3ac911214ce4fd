# A sweep turned a lasting outage into a complete `unexplained`

**Found by** a model testing the core.

**How it showed.** An app without rules had a line edited wrongly, and then deleted. Once retention had run, the same window lost both
causes.

**Cause.** Of a key's old versions a sweep keeps the last, the first alike, and the one which that replaced. A replay by citations went back
further, ran out, and took that for "there was no route".

**Fix.** Wherever a replay goes back past a version before which a sweep may have taken some, the answer is incomplete (`expired`). That
covers citations, entries without a source, and `keep` rules over derived tuples.

That answer at first named no cause. It now names the smallest set of undos that brings back an older line and ran out of versions. It cannot be complete: the entry that the app made of that line is gone, and no rule says what it was.

**Tests.** `HiddenReasonsTest.aReplayThatNeedsAVersionWhichASweepMayHaveTakenSaysSo`.

**Cost.** Such answers are incomplete. No change of format.

Keeping one more version of each key would only move the edge to three edits, and keeping all that cite a line keeps nearly everything.
