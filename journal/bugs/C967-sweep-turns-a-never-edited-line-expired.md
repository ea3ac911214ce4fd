# C967: a line that was never edited turned `expired` once the floor had passed it

**Found by** a model testing the fixes of the sweeps.

**How it showed.** Its entry had been written twice within 3 s. 27 of 300 random entries were affected. The fix of [L601](L601-sweep-swaps-a-cause.md) had caused it.

**Cause.** More changes than edits were taken as a sign that an earlier edit had been swept.

**Fix.** That is a sign only if a later change has the version's value and the citing one has not. Nothing is a sign for a line, since every version of those stays.

**Tests.** `SweptAnswersTest.aKeyThatWasNeverEditedStaysClearThoughItsEntryWasWrittenTwice`.

**Cost.** [W930](W930-late-citation-of-a-key-without-a-past.md) now also covers lagging entries that share no value with the key.
