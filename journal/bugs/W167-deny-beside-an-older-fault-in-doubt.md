# W167: a deny that joined an older fault was `unrecorded`

**Found by** a model, with random histories of filters and a brute-force truth. [W137](W137-new-service-blamed-an-older-edit.md)'s fix brought it in.

**How it showed.** One path discarded packets, and then a port in use was denied beside an allow-list. The right answer was incomplete.

**Cause.** The rise of the deny's drops was looked for only as the older fault began.

**Fix.** A rise counts at any moment at which the loss grew, and on the switch where its packets were first denied.

**Tests.** `MixedFiltersTest.aDenyThatJoinsAnOlderFaultIsShownByItsOwnRise`, seen to fail without the fix.

**Cost.** None measured.
