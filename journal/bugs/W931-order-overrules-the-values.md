# W931: order picked a version against the values, in a complete answer

**Found by** a model, with the random histories of `SweptAnswersTest`.

**How it showed.** A switch skipped an edit, or issued an entry again. `explain` was then complete with a version whose `via` was not the entry's, although an edit within a second had it. No sweep was needed.

**Cause.** Order counts one edit for each change. Where the count came out wrong, or could not be met at all, nothing checked it.

**Fix.** A nearby edit that has the entry's value where the chosen one has none is a rival. Order that cannot be met settles nothing.

**Tests.** `QuickEditsTest.orderSettlesNothingAgainstTheValues`.

**Cost.** Such answers are incomplete.
