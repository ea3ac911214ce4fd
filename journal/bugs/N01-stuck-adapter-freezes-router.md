# A stuck FRR adapter froze its router

**Found by** a model reviewing release 0.1.0.

**How it showed.** With the adapter paused during 25,000 route changes, zebra waited on its FPM socket and went on advertising a dead rack.

**Cause.** The thread that read the socket also waited for the recorders, and nothing on the router gave up on a dead reader.

**Fix.** `Drain` empties each socket on a thread of its own, and closes it, with a gap, when the backlog passes its limit. For an adapter that is
itself stopped, the manual gives a relay with `TCP_USER_TIMEOUT` to run on the router.

**Tests.** `StuckAdapterTest` on a real zebra, with the relay's line taken from the manual, and `FeedTest`.

**Cost.** Up to 256 MiB of backlog, and a relay on each router.
