# L67: old gap records no longer stay for ever

**Found by** the promise check, as a break of P35. A model that wrote neither the check nor the change judged the check right: release 0.1.0 listed gaps among what retention keeps.

**How it shows.** A gap record that is older than the age of changes is missing from an export, which says `expired`. No answer is wrong, since that time reads as `expired`. The gap's bounds and reason are lost.

**Cause.** The fix of [C05](C05-streams-are-never-freed.md) frees an ended incarnation that holds nothing but gaps which no record cites.

**Not fixed.** Every restart of an agent records a gap. Keeping them where they are keeps every stream, and then a cluster stops recording after some dozens of restarts, which is the worse bug. Keeping both needs records to move out of their streams, as the rest of C05 does. That was not built.

**Test.** `LoneNodeTest.anOldGapThatNothingCitesStays`, expected to fail.

**Since then:** [gaps now stay while there is room](records-unseen.md).
