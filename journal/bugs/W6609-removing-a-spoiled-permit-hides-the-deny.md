# W6609: removing a mistyped permit hid the deny

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A permit was mistyped, so an older deny took the packets. Both were joint causes. Once the useless permit was removed, the deny was left out.

**Cause.** The edit and the removal counted as several changes that each began a part of the loss.

**Fix.** The removal is idle, so the edit is one undo, and joint with the deny.

**Test.** `OtherMomentsTest.removingAMistypedPermitLeavesTheDenyACause`. One case of `RandomFiltersTest` now names the deny too.
