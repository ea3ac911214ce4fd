# C2300: `restore` gave steps after which the cluster never served

**Found by** a model that [restored onto hosts](../runs/founding-and-progress-under-faults.md) which cannot read the folder of `init`. **Fixed.**

**How it showed.** `restore` ended with "Restore on every host, and then start the nodes." They then gave 503, "waiting for its peers", though all were up. Only their logs and the manual named the missing step.

**Cause.** The message was older than the [grant](L23-emptied-founders.md).

**Fix.** It names `cluster found`, which does no harm where it is not needed.

**Test.** `FoundingTest` now ends with a restore. The old message was seen in the run above; the test was not run against it.

**Left.** `/serving` still says "waiting for its peers" when it waits for the grant.
