# W788: in a repository's gap, `explain` dropped `current` and stayed complete

**Found by** a model testing controller bugs and closure.

**How it showed.** The cited line was long gone. Asked about a time when the repository was restating, the answer read as if it still stood.

**Cause.** `CurrentReasons` ignored the coverage of its reads.

**Fix.** Each read adds what it lacks to the answer's `missing`. A question with no time allows a device the usual three seconds, or nearly every live answer would be incomplete.

**Test.** `CurrentReasonsTest.aRepositorysGapIsNamed`, and the one after it.

**Cost.** `explain` of a key is incomplete while an ancestor's device is behind.
