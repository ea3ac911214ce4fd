# W110: an agent that is suspended with its recorder shows a misdated change before its gap

**Found by** a model reading the docs, which only advised separate machines.

**How it shows.** The machine wakes with the old time, and a device changes at once. The recorder beside it takes the frame for punctual, so the mark passes the change. The gap is saved with a later batch, once another recorder has replied. Until then a question takes the early time for complete.

**Cause.** Only the node that takes a frame judges its [proviso](../decisions/one-nodes-view.md#the-batch-before-the-gap), by its own clock.

**Tried.** No node trusted its own clock, and each took every frame for late. The test still failed: the reply of the recorder beside the agent has the old time too, and so vouches for the misdated stamp. And a change was no longer complete once acknowledged. That was undone.

**Fix.** Nothing about a stamp is decided by one node's clock. Before a node starts the round of a frame that has a proviso, it asks a peer for the time, as it does for a question about now (`ClockCheck`). Frames that
wait share a ping. And the agent takes a stamp for vouched only on the word of two recorders, if two answer. With either half alone the test still fails.

A recorder whose clock is merely ahead also vouches, if its uptime shows no standstill. Otherwise two nodes that disagree would hold back every mark.

| Way | Outcome |
|---|---|
| **The first node waits for a peer's clock** | Chosen: sound, with no new message or field, so old nodes answer it too. It costs a round trip |
| The voters judge it, and the first node writes its own copy after the first vote | Not built. It needs no further message, but new fields in proposals and votes, and a second sync whenever one peer is slow. It is the one to take when rounds are redesigned |
| Wait for any message from a peer | Unsound: it may have lain in a socket since before the suspension |
| Check only for an agent on the node's own machine | Containers and virtual machines hide which that is |

**Cost.** `sim run` with 20 s of 500 changes a second, three recorders and the simulator all on two saturated cores, alternately without and with the wait:

| Acknowledgement, ms | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| p50 without, with | 12.5, 19.2 | 12.6, 14.9 | 16.1, 18.4 |
| p99 without, with | 58, 79 | 50, 59 | 67, 80 |

That is dear for so rare a fault. A hop waits for a core there, so it should cost less with cores to spare, but that was not measured.

**Test.** `SuspendedAgentTest.likewiseWhenARecorderOnTheSameMachineIsSuspendedToo`.
