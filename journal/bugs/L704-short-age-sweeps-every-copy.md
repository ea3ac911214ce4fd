# L704: one node's shorter age swept every copy

**Found by** a model testing the operator's tools.

**How it showed.** One node had `changes.age = 10s`. History dated 40 days ago went from all three nodes within 20 s of being loaded.

**Cause.** Only the dates were judged by the longest age. Each node judged the stay by its own, and any node's word was enough.

**Fix.** A term first agrees on the longest age and the longest stay, and every node judges by those. A node that is down counts as it was last heard.

**Tests.** `SweepFaultsTest.theLongestStayCountsForAllEvenWhileItsNodeIsAway`.

**Cost.** A shorter age takes effect only once every node has been heard with it, or has been replaced.
