# C6602: asking up to "complete through" was incomplete again

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** An answer named a lagging switch and the time through which it was complete. A question that ended then lacked the same switch.

**Cause.** That time was its state's mark, and the answer lacked its counts, which were further behind.

**Fix.** It is the least mark of the streams that were needed of the device.

**Test.** `LastSecondsTest`.
