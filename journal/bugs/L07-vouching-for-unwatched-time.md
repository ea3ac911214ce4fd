# L07: the agent vouched for time that nobody watched

**Found by** a model reviewing release 0.1.0.

**How it showed.** An opening that had timed out succeeded later, and marked an empty switch as complete, so `why` was a complete `unexplained`. A spool's leftovers were marked 4 s past `vouchThrough`.

**Cause.** A device was made, and marked, when its claim succeeded, whether or not anyone still waited. A batch that ends short of a spool's end takes its mark from its last record, and the next process knew of no limit.

**Fix.** `Openings` makes a device only as a caller takes it, and withdraws a claim that nobody waits for. `devices(names)` takes none until all are claimed. A leftover's marks are limited to the highest that its writer saved with it.

**Test.** `VouchingTest`.

**Cost.** A claim that is already on its way may still use up its number, and supersede a writer whose marks are stuck too. The device then lags, and is not falsely complete.
