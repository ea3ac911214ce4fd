# W7157: late first counts after a restart gave a complete "no fault"

**Found by** a model that tried to break the writers' fixes. It was never released.

**How it showed.** A switch was down for 12 s, and its first counts came 5 s after its records. A total loss was a complete `no_fault` meanwhile.

**Cause.** The fix of W7056 took any restarted device whose counts were 10 s old for one that no longer counts.

**Fix.** Only a device with no counted packet in its last 15 minutes of marks is taken so, and only 10 s after the restart. No duration alone would do, since counts give way under overload.

**Test.** `StoppedCountingTest.andOneThatHadCountedPackets`.

**Cost.** A switch that did count, and restarts as one that does not, is lagging until it counts again, as a Python one was in 0.2.0.
