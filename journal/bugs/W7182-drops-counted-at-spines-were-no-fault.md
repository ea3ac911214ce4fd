# W7182: drops that the spines counted were "no fault"

**Found by** a model testing the fix of W6727.

**How it showed.** Both spines denied everything by an entry that was not recorded, and counted the drops. The source's switch kept no counts. `why` was a complete `no_fault`, and `losses` was complete and empty.

**Cause.** A switch where the tables end no packet was asked only if the sums did not add up. Without what was sent, they always do.

**Fix.** Where no source counts, every switch on the way is asked, and waited for if its counts are late.

**Test.** `UncountedSourceTest`.

**Cost.** Such a pair takes one more read of counts for each switch on its way. Drops on a switch that the tables lead no packet to are still not seen there.
