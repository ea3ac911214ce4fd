# W62: respelling a route invented a loss

**Found by** a model reviewing the fix of [W09](W09-prefix-spelling.md).

**How it showed.** A writer added a route in a new spelling and then removed the old one. `why` took the route for gone, and named a cause for a loss that never was.

**Cause.** `Spellings` let any version follow any other of the same prefix, so a removal ended every spelling.

**Fix.** Once a key is seen in two spellings, its whole history is read and folded (`SpelledKey`). Spellings with one value state one entry twice, and it lasts until each is removed. Another value replaces them all, since a
switch holds one entry for a key. A removal in a spelling that was never added removes them all, as before.

**Test.** `SpellingTest.aRouteThatIsHeldInTwoSpellingsOutlivesOneOfThem`, `theSpellingThatStaysIsTheCause` and `aSweepMayHaveTakenTheSpellingThatARemovalMeant`.

**Cost.** One more read for each key that has two spellings. Once such a removal is below the retention floor, the version that it meant may have been swept. The records then cannot decide, and answers
that need the key are incomplete (`gap`) until it is recorded again.
