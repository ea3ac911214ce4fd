# W1360: a source that moved while unlisted was traced from its old switch

**Found by** a model testing the fix of W1230, which caused it.

**How it showed.** A source was unlisted from second 10 to 30, and moved at 15. A deny on its old switch from 17 to 27 was blamed, in a complete answer. One on its new switch gave `no_fault`.
An unlisted destination that was dismantled gave a complete `unexplained`.

**Cause.** The last listing was prolonged as it stood, whatever the switches recorded meanwhile.

**Fix.** One rule, in `Whereabouts`: an unlisted rack is on those that have it `attached`, of the switches that the inventory gives it before, during and after the break.
A trace reads that as a table, so an outage is followed across it. Where the rule gives no switch, or both the old one and the new, the answer is incomplete if that could matter.

**Not chosen.** To call every change of `attached` in a break incomplete: the records decide a plain move. To cut the rack's time at each change: an outage would begin again there.

**Test.** `UnlistedRacksTest` compares each seeded history with its twin in which the rack stays listed. In 9 of its first 600 seeds it found an older mistake:
in a window after such a move, `began` was the time of the new listing. A listing from before the window now counts if the rack went straight from its switch to the next one's.

**Cost.** A read of `attached` on each of the rack's switches for each break. Asked by address over its dismantling, a rack gets an incomplete answer.
So does a source whose switch records no `attached` for its whole prefix, in a window that ends while it is unlisted.
