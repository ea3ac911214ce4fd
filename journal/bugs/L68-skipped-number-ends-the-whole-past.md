# L68: a later export made the time after a skipped incarnation number `expired`

**Found by** a model comparing a copy's answers with those of a cluster that never sweeps, over random histories and five exports.

**How it showed.** A writer had gone from incarnation 1 to 4. Answers about incarnation 4 were complete in the copy until a later export had an `expired` line.

**Cause.** [L59](L59-later-export-expires-the-copy.md) ended the known past at any absent number, since the source may have freed it.

**Fix.** No mark covers the time of an absent incarnation, so that time is a hole already, and the later ones have every record. The past goes on, and only a question that ends in that hole is told `expired`.

Calling the hole itself `expired` was built first. The search for causes looks for gaps by their reason, so it was undone.

**Test.** `LaterExportsTest.theTimeAfterANumberThatTheWriterSkippedStaysKnown`.

**Cost.** None.
