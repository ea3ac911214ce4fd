# W110: an agent that is suspended with its recorder shows a misdated change before its gap (open)

**Found by** a model reading the docs, which only advised separate machines.

**How it shows.** The machine wakes with the old time, and a device changes at once. The recorder beside it takes the frame for punctual, so the mark passes the change. The gap is saved with a later batch, once another recorder has replied. Until then a question takes the early time for complete.

**Cause.** Only the node that takes a frame judges its [proviso](../decisions/one-nodes-view.md#the-batch-before-the-gap), by its own clock.

**Tried.** No node trusted its own clock, and each took every frame for late. The test still failed: the reply of the recorder beside the agent has the old time too, and so vouches for the misdated stamp. And a change was no longer complete once acknowledged. That was undone.

**What is left.** A fix must keep both that node's judgement and its reply from counting. None of these has been built.

| Way | Trouble |
|---|---|
| The voters judge it too | The first node has written the mark by then, and its peers would copy it from there. A vote's hash does not cover the mark, so votes and confirmations would have to say which mark they are for |
| The first node waits for a peer's clock before it starts the round | Sound, but every change of every agent would wait for one more round trip, and a node would ping without pause |
| An agent avoids the recorder on its own machine | Containers and virtual machines hide which that is, and it may be the only one that answers |

**Test.** `SuspendedAgentTest.likewiseWhenARecorderOnTheSameMachineIsSuspendedToo`, which is expected to fail.
