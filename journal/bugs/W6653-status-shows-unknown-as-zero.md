# W6653: `status` showed 0 records and no gap with two recorders down

**Found by** a model that held the lists to `why`. It was marked incomplete, but only for devices that might not be listed.

**Cause.** A device that could not be read had an empty coverage, which was printed like any other.

**Fix.** Such a device is `unknown`. The text leaves it out of the sums and claims no retention for it, and the command exits 3.

**Test.** `RecordingTest.statusSaysSoWhenTooFewNodesAnswerToListEveryDevice`.
