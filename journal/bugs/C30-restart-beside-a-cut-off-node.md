# C30: a node was stopped beside one that had just been cut off

**Found by** a model testing the operator's tools.

**How it showed.** `node restart a` went ahead 0.8 s after the link to c had healed, when c held 1 of 60,000 recent records.

**Cause.** A node knew that it was behind only once a survey or a hole showed it.

**Fix.** After a neighbour has been out of reach, `Surveyor` compares all shared shards, at up to 5,000 streams a second. At full speed, which was tried first, that fed on itself with 60,000 streams: each pass stalled the node until a peer dropped out again. Until it has copied what that finds, the node objects to any stop. If it had lost all its neighbours it is also `catching_up`.

**Tests.** `StopTest.norWhileOneThatWasCutOffLacksWhatItMissed`.

**Cost.** One full survey each time a peer returns. A node cannot be restarted by command while one of its neighbours misses one of its own.
