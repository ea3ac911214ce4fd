# C6301: the refill of a much restarted device held the replication thread

**Found by** a model testing memory at its limits.

**How it showed.** Sixteen devices with 1,000 starts each took over 40 s of that thread, against 3 s for as many starts on 800 devices. A peer called the node down over 20 times.

**Cause.** Each copied stream walked all of its device's debts, several times.

**Fix.** `Debts` finds them by stream and rank. The thread then took 4 to 7 s. `Replica.yieldToConfirmed` still walks the device.

**Test.** `DebtsTest` counts the debts that are looked at. No test in CI covers the whole refill, since it would have to measure time.
