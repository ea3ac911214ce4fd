# C6408: `node restart` beside a full node stopped all writes

**Found by** a model testing the operator's tools.

**How it showed.** One node's disk was full. `node restart` stopped another, and no write was acknowledged until that was back.

**Cause.** `Copies.whyNotStop` excused a full neighbour, which has its copies but acknowledges nothing. The excuse was meant for restarts that shorten the ages.

**Fix.** A node does not stop while one of its shards would be left without a majority that has room. A full node may itself stop.

**Test.** `StopTest`. Its `aNodeThatIsBehindForLackOfRoomHoldsUpNoStop` demanded the bug, and is reversed.

**Cost.** To shorten the ages beside a full node, the operator first raises its budget, or restarts the others by hand.
