# C9037: `why` throws from a rack that was unlisted for a while

**Found by** a model testing a prototype's list of incidents. It failed at ca6e27d too, with `NoSuchElementException` from a spell without leaks.

**Cause.** The rack had never had a route to the outside. Its loss up to the unlisting was taken for start-up, and that after the new listing for an outage.
Passing loss that hands its packets over to an outage is the start of that outage, and this rule reached across the 10 s in which the rack was not listed.
It made the first stretch an outage of its own, in which no leak lasted.

The outside rack only supplied a destination with no route.

**Fix.** `HeaderClass.levels` hands nothing over between segments that do not adjoin. Skipping spells without leaks would have hidden the false outage from one caller only.

**Test.** `InventoryChangesTest.aSourceThatWasUnlistedForAWhileIsAnsweredAbout`.
