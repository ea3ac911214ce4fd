# K43: the panel of the worst devices' lag was once empty

**Found by** the install check, run beside all the other tests, with one node of three dead. Its logs were not kept.

**Cause.** A node that hears no quorum reports no lag, since the lag could be its own. With one node dead, half a second of silence from the other is enough.
On three processes, with one killed and one device silent:

| Then | `fabricwise_device_lag_seconds` on the third |
|---|---|
| Nothing more, on 12 cores that were all busy | Present in 533 of 533 scrapes |
| The second is paused | Gone after 0.64 s, while `fabricwise_shards_unavailable` is 256 |
| It goes on | Back in the next scrape |

No other path in `DeviceSurvey` empties the gauge while a device lags. That the check's nodes stalled so is still an inference.

**Fix.** None. It takes two faults, where P77 promises one, and the manual describes it. The check keeps its assertion.

**Cost.** None.
