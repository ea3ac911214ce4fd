# C15: one `status` over 60,000 lagging devices held all writes

**Found by** a model reviewing release 0.1.0.

**How it showed.** Writes waited 5 to 11 s, and 58 s on a busy machine.

**Cause.** `Refresher` surveyed all the devices in one piece, on the protocol's thread, and so did each peer in answering.

**Fix.** A long list goes in pieces of 512, one a tick and four at a time. The more pieces wait, the less often each is looked at. What has not been reached by the deadline is uncertain.

**Tests.** `BulkCheckTest`.

**Cost.** At most 100,000 devices are checked a second.

**Still open in part.** On six cores that other work overloaded, the worst wait fell from 58 s to 13 and 17 s, against a limit of 3. A profile then showed little of `Refresher`, and mostly surveys after peers had dropped out, which have since been paced: see [C30](C30-restart-beside-a-cut-off-node.md). It has not been measured again, nor on idle cores.
