# W7052: an output to the input port is called a loop (open)

**Found by** a model testing Open vSwitch.

**How it shows.** A flow has the wrong output port, the one that the packets came in by. The switch drops them. The answer has the right cause and place, but says "caught in a loop".

**Cause.** The forwarding rules give that drop the outcome `loop`, since none of the others describes it.

**Why it is open.** `dead_next_hop` would send the reader to a sound cable. `discard` would make an outage of each such drop during rerouting, which is now a transient. A new outcome changes the stored format, and every client's list.

**Test.** `DetailsTest.packetsThatAreTurnedBackAndDroppedAreNoLoop` is expected to fail.
