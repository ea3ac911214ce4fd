# W823: `impact` gives fewer packets for a window that runs past the devices' last marks

Found by a model using the page: 8,571, where a shorter window gave 12,986.

**Cause.** Each stage of a loss is judged at its last moment. The last stage's moment lay beyond the marks, so its cause was only likely, and the whole stage was left out.

**Fix.** If a search lacks only devices that are behind, the stage is cut at their mark, and judged there too.

**Test.** `ListedLossTest.anImpactPastTheLastMarksHasAllThatWasCountedUntilThen`, which had 1,000 of 40,000. **Cost.** One more search for such a pair.
