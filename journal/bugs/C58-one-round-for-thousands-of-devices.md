# C58: a request for thousands of devices was one round

**Found by** a model looking for why `GrowthTest.devices` was once told "busy".

**How it showed.** That test records one line for each of 3,000 devices, and `LimitsTest` for 24,576. The failure itself was not seen again, so that this caused it is by reading.

**Cause.** `RecordLoader` bounded a frame by its bytes alone, but a replica's work goes with the streams. It votes on a frame in one piece, on the protocol's thread, and a round has 2 s.
On a busy machine the round ran out, the whole frame was sent again, and after 5 s the request was put off. Meanwhile the node answered no ping.

**Fix.** A frame has at most 1,024 batches. The others follow in turn, and none is sent after a line has been refused.

**Test.** `ManyDevicesTest`.

**Cost.** Two more rounds for each further 1,024 devices in 2 MiB of records.
