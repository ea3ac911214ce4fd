# A removed line was put down to the wrong author

**Found by** a model reviewing release 0.1.0.

**How it showed.** After a forced push it named the author of the new head, and after a merge whoever merged.

**Cause.** A removal took the revision of the commit at which it was noticed.

**Fix.** `GitAuthors` goes back from a merge or a rewritten head, by parents that lack the line too, to the commit that took it out. If there is none
after the old head, nobody is named.

**Tests.** `GitSourceTest.aRemovalIsPutDownToWhoeverMadeItOrToNobody`.

**Cost.** Up to 1,000 versions of a file are read after a merge (not measured).

**The repro** waits for a word that is now masked. It passes with `--no-secrets-in`.
