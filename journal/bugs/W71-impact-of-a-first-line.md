# W71: `impact` of a repository's first line began at its removal

**Found by** a model testing the release, as a lead.

**How it showed.** A bad line was its repository's first record, and was later removed. `impact FILE:LINE` gave no pairs, and was complete.

**Cause.** A line that is as old as its repository's records was taken to be of interest only for what its removal did.

**Fix.** The window also covers one default window of the lists before the removal. The line's whole life was rejected: it may be months, which would make the commonest question, about a removed line, `too_large`.

**Test.** `LossSearchTest.alsoForALineThatWasItsRepositorysFirstRecord`.

**Cost.** On 6,000 switches, 20 of the 200 s that `impact` reads now lie before the removal.
