# C8352: just after a rack moves, an answer about the time before is incomplete (open)

**Found by** a model that asked about the laws' histories with every device up to 1 s late: 3 of 3,200 questions. It was not tried on a running cluster.

**How it shows.** The window is made to end before the move, and the answer says `inventory: unmodelled`. It is complete once the old switch has detached the rack.

**Cause.** By reading, `RackListings.stillAttached` doubts a move while the old switch still has the rack, and that doubt is held against the whole window.

**A fix to try.** Raise the doubt only from the move on.

**Test.** `MovedRackTest.aWindowThatIsMadeToEndBeforeTheMoveIsComplete` is expected to fail.
