# W96: `impact` of a removed line stopped 15 minutes after the removal

**Found by** a model testing the answers.

**How it showed.** `why` named a permit's removal for a loss that began half an hour later. `impact` of that `FILE:LINE` was complete and empty.

**Cause.** `NamedChange.life` took a removal only for the undoing of the line's addition.

**Fix.** A removal is a change too, and lasts until the line is put back.

**Test.** `LossSearchTest.aLinesRemovalLastsUntilItIsPutBack`.

**Cost.** The window is longer. In a large fabric it can pass the limit, as that of any line which is still there does: after 200 s on 6,000 switches. The list is then incomplete, unless `--until` or the addition's id is given.
