# W821: Losses showed only the least that a line had lost

**Found by** a model using the page in Chromium.

**How it showed.** For one of two denies that feed one counter, `impact` printed "0 to 3,290". The page said "Lost 0", and that the pair "would have" lost packets.

**Cause.** `packets_at_most` was added to the reply and the command, and not to the page.

**Fix.** The page shows both bounds, and calls a pair idle only if the upper one is 0, as the command does.

**Test.** faithful.spec.ts, "a loss that is known only within bounds shows both", which failed before.

**Cost.** None.
