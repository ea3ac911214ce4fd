# L69: a node that missed a sweep kept a freed incarnation for good

**Found by** a model testing exports and retention.

**How it showed.** A node was down while its peers swept and freed an incarnation. It kept that stream through every later sweep. Its export was then refused on top of one from its peers.

**Cause.** Each device is marked on its first sound replica. A stream that this one has freed is in no list of what is old.

**Fix.** Each node says how many incarnations it holds, and a device is marked on the replica with the most.

Sweeping the freed numbers on the peers unseen would also take their gaps, perhaps before the counts that those gaps are about.

**Test.** `SweptCopiesTest.aReplicaThatWasAwayWhileAnIncarnationWasFreedFreesItToo`.

**Cost.** One more field in a call between upgraded nodes. Such a device's sweep waits until the returned node has held that stream for `min_stay`. Until that sweep, its export can still be refused there.
