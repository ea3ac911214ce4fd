# C4300: under overload no node was a home, so the feed stopped

**Found by** counting, in an overloaded run, why devices had no word. For 40 s all 1,906 were unheard on every node that was looked at, those that the node itself held too.

**Cause.** A node that stalls for a moment is taken for down by its peers. It then counts as back from a cut until it has nothing left to copy, and meanwhile told of no device.
Under overload every node stalls in the end, and none ever gets level. Without a feed a question read everything from the store, at 440 ms of CPU and 70 rounds, which kept the machine overloaded.

**Fix.** Such a node says that it lacks much, as one that was paused does. It is then a home only if no holder is level, and its word stands only for a recent mark, or with [a witness](../decisions/late-marks.md).
A node that has restarted still tells nothing until its disk is whole.

**Test.** `RejoiningTest.itCanStillTellOfItsDevicesUnlessItHasRestarted`.
