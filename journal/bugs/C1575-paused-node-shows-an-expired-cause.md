# C1575: a node that was paused during a sweep showed an expired cause as it resumed

**Found by** a model checking the promises after the last fixes, at 1b630578. It is a rest of K4.

**How it showed.** Requests waited in the paused node's sockets. It answered 41 of 48 by id, and 12 of 48 for a cause, with the record that its peers had swept. A second later that was gone. It was the true record.

**Cause,** by reading. `SweepNews` counts on a pong before any answer, which holds only after a start. After a pause, `Routes` works out the answer first, and then checks only the pong's clock.

**Fix,** in two parts, since a node gives out records in two ways.

1. Each question already pings a peer. Its answer now waits for the reply, also if it is about the past, and becomes a 503 if that tells of a missed sweep. The script went from 29 of 48 replies to 0.
2. A peer's read names the last sweep whose outcome the peer knows. The node hears that before it reads, and then leaves old records to the other replicas.

**Other options.** Working the answer out again would have to empty the caches first, and a client already takes a 503 to another node. Making a peer's read wait for a pong would add a round trip to every read; the number in the request adds none.

**Cost.** A question about the past waits for a round trip that runs beside it. A node that has missed a sweep turns questions away for up to a second.

**What remains.** A node that is cut off hears of no sweep, and marks its answers (K4).

**Tests.** `RoutesTest.anAnswerIsDroppedIfThePeersReplyTellsOfASweepThatWasMissed`, `ReadsAfterAMissedSweepTest`, and the outside check's `swept_ids`.
