# L62: beside nodes of 0.1.0, the newest counts read as expired

**Found by** a model testing an upgrade, as a lead.

**How it showed.** An upgraded node had to skip counts that its peers of 0.1.0 had let go. It then called all of that switch's counts expired until 16 more blocks had come, and those for good. On a quiet switch that can be hours.

**Cause.** That release does not say when its expired counts end, so [the store guesses](L20-refill-calls-new-counts-expired.md) from the next sealed extent.

**Fix.** The skip is dated at once: 16 s after the first block that is left, or 2 s from now if that is sooner or none is left. A restore from a backup of 0.1.0 does the first too.
The end of that block alone would be too early, since an agent keeps 16 intervals open and may write them in any order.

**Tests.** `EarlyExpiryTest.countsOfUnknownAge*` and `norFarBeyondTheFirstBlockThatIsLeft`, seen to fail. No real node of 0.1.0 was run.

**Cost.** None. Up to 17 s of counts that the peers still have are `expired` on that node.
