# W9035: an edit that pins what a writer had chosen became the cause of the older route

**Found by** a model reviewing ca6e27d.

**How it showed.** A line says `via auto`, and a route through spine-1 cites it by key. 1.5 s later the line is pinned to spine-1. A complete `explain` gave that edit alone.

**Cause.** `NearbyEdits.prevails` let any text that only the later version shares with the entry overrule the clocks. But a writer may arrive at a value that its line does not hold.

**Fix.** That clause is deleted. Values rule the clocks' version out only if its prefix cannot give the entry's, or if the entry had its value and gave it up.
With [W1576](W1576-cause-by-key-from-after-its-effect.md)'s rule, order does not choose the edit either, as it would if the writer had chosen another spine before.

**Test.** `SkewedClocksTest.norDoesAnEditThatPinsWhatTheWriterHadChosen`; both cases failed before.

**Cost.** `orIfOnlyTheEditSaysWhatTheEntrySays` had the same records and demanded the edit. It is replaced by a history in which the entry had copied the older value, which stays complete.
