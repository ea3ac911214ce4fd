# W9019: `status` and Health said that there were no gaps, while counts had some

**Found by** a model using the page. **Fixed.**

**How it showed.** After all recorders of the demo were killed and started, Losses said that 116 switches had a gap. Health said "Gaps: None.", and `status` "0 with gaps".

**Cause.** `StatusReport` read the coverage of all three streams, but took gaps only from the state's. The metric `devices_with_gaps` had all three.

**Fix.** A device's `gaps` has those of every stream, each with its `stream`. It takes no more reads. A second field would have left `gaps` empty, and a script that looks there would still be told that there are none.

**Tests.** `RecordingTest.statusListsGapsInCountsAndPackets`, and the page's `health lists a gap in counts or packets`. `OpenFlowTest.assertGapAt` now asks for a gap in the state, which is all that it could see before.
