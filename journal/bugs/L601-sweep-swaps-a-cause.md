# L601: a sweep removed the true cause of a citation by key

**Found by** a model testing the sweeps and the store.

**How it showed.** A key was edited twice within 3 s, and the version meant was not current by the clocks. After a sweep `explain` was complete with an innocent line.

**Cause.** The mark kept two instants. A question chooses among all nearby edits, by the citing entry's other versions, and took what was left for all there had been.

**Fix.** The mark keeps the version that a question chooses, and all that the choice read. Below the floor a question checks that no version is missing from what it read (`SweptVersions`), and otherwise says `expired`. So order now settles a citation below the floor too. See [the decision](../decisions/what-a-citation-keeps.md).

**Tests.** `SweptAnswersTest.aCauseStaysThoughTheClocksPointToAnotherEdit`, `twoEntriesThatFlapAndCiteEachOtherStillExpire`, and the random histories there.

**Cost.** Each old citation by key keeps one more version, or a burst of them, and takes two or three reads in each mark in place of two. Citations of config lines are now read too.

**What failed, and what is left.** I took the first differences of the random test for missing records. Nothing was missing: the floor counted as a gap, which switched order off, and the unswept copy was the wrong one ([W931](W931-order-overrules-the-values.md)). Ignoring earlier effects where a key's first versions might be gone gave other complete answers, and was taken out again. [W930](W930-late-citation-of-a-key-without-a-past.md) is left. Where an earlier release swept, some citations that were complete now say `expired`, since that sweep may have swapped them.
