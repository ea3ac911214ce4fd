# W6351: an edited line under `not` was left out

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** An exemption was edited to name another switch, and a deny then reached the pair. Undoing the edit ends the loss, but it was not named.

**Cause.** A rule's lookups led to the edits of the rows that they found. Its absences did not, though an edit removes the row that its key had.

**Fix.** An absence takes the same way as a lookup.

**Test.** `CauseSearchTest`.
