# W490: the index said that a switch had no routes

**How it showed.** `TestBedTest` failed once on a starved machine: a withdrawn prefix got a complete `unexplained`, with the right trigger and no cause.

**Wrong guesses.** I first suspected the simulator: a step taken late, or a train counted in one second and dropped in another. Stopping a share for 4 s gave a right answer. The same scenario, run from a script with no starvation,
gave the wrong one or a different one on some node in 4 of 8 runs. After a restart, 80 of 80 answers from the same folder were right. I then ruled the index out, since the fabric has few switches. But apps count as devices, so it is indexed.

**How it was found.** A search that ended with no cause was run again without memory, and both logged every read. From memory, a spine's routes to the rack were none, while the same routes were found by key.

**Cause.** The index keeps the relations that each device has had, to say at a glance that a table is empty. It has a short way for a route that is the very object which another switch has just had, as the feed gives them,
and that way did not note the relation. So a switch all of whose routes came second "had none". The trace never asks that of routes, but replay does, when the node has no copy of the table. No undo then delivered the packets.
The tests fed the index with records from a history, whose tuples are never one object.

**The fix.** Both ways note the relation. `ForwardingIndexTest` has the case.
