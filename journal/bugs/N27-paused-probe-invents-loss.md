# A paused probe invented a loss

**Found by** a model testing the clients and adapters.

**How it showed.** A pause in the middle of reading gave an observed loss of 73% on a healthy fabric.

**Cause.** What had waited was judged by a time from before the pause, and thrown away as from the future.

**Fix.** The clock is read for each probe. Likewise, one that the sender held up after stamping it is not counted as sent.

**Tests.** `ProberTest.aProbeThatWaitedThroughAPauseInTheReadingIsCounted`.

**Cost.** One more reading of the clock for each probe.
