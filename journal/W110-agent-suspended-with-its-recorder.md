# W110: an agent that is suspended with its recorder shows a misdated change before its gap (open)

**Found by** a model reading the docs, which only advised separate machines.

**How it shows.** The machine wakes with the old time, and a device changes at once. The recorder beside it takes the frame for punctual, so the mark passes the change. The gap is saved with a later batch, once another recorder has replied. Until then a question takes the early time for complete.

**Cause.** Only the node that takes a frame judges its [proviso](one-nodes-view.md#the-batch-before-the-gap), by its own clock.

**What is left.** Neither of these has been built.

| Way | Trouble |
|---|---|
| The voters judge it too | The first node has written the mark by then, and its peers would copy it from there |
| The first node waits for a peer's clock before it starts the round | Sound, but every change of every agent would wait for one more round trip, and a node would ping without pause |

**Test.** `SuspendedAgentTest.likewiseWhenARecorderOnTheSameMachineIsSuspendedToo`, which is expected to fail.
