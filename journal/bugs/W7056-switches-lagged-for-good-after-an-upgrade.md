# W7056: switches lagged for good after an upgrade from 0.2.0

**Found by** a model testing the adapters on Open vSwitch, and by one that reviewed the fix of [W6453](W6453-device-without-counts-invented-a-loss.md). It was never released.

**How it showed.** `why`, `traffic` and `incidents` called the leaves lagging, while `status` did not.

**Cause.** 0.2.0 marked every device's counts, and now only those that count are marked. Readers waited for streams that had ended. An agent that began again after lost records made such streams too.

**Fix.** `StoppedCounts` shows a device that counted no packet, and restarted without counts, as one that never had any, to every reader. A window that holds the restart has a gap. The agent begins no stream for counts that it never had.

**Test.** `StoppedCountingTest`, and `ExampleControllerTest`, which timed out.

**Cost.** For 10 s after the restart such a device is still waited for. After that, each request reads its old counts once more. The first fix caused [W7157](W7157-late-counts-after-a-restart-gave-no-fault.md).

**What failed.** The first fix was in `PairCounts`, for sources alone. It broke once drops were shown without the source's counts, and the lists never had it.
