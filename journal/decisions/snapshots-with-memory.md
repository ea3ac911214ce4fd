# A snapshot with the machine's memory

**Problem.** [L30](../bugs/L30-old-disk-votes.md): c is out of touch, a's machine is snapshotted with its memory, a and b acknowledge X, b dies, and a is put back. a and c then give X's id a second content.
The journal had called this impossible to see. That argument took a freeze for the harmless twin, and a freeze beside a dead node is two faults, which may cost time.

| Option | Result |
|---|---|
| Leases, as a model reviewing the open bugs proposed: a node that has lost both peers needs both before it goes on. Built as "every start, and every loss of all peers, counts as a boot" | The expected failure passed. But 12 earlier stories failed, among them P81's, and seed 26 of 40 with one lasting fault stalled its writers. So the other half, writes that wait out a lease, was not built |
| A node doubts its disk after any pause | Not built. With one node dead, a single long collection would stop JSON writers until an operator came |
| It does if its monotonic clock has lost time against a peer's | A peer that booted with its wall clock ahead made both others survey again, and writes waited (`norDoesAPeerThatComesBack*`). And in 1 of 4 stories, a had a rival acknowledged before it heard c's clock |
| **The same, on the word of two peers or the only one left. A replica with no peer up takes no proposal from a node until that has answered a ping** | All 4 stories pass, which all failed before. No earlier test changed, and all 335 seeds pass |

Cluster time would not do as the signal: with b down a does not step, and a restarted c takes a's time. So pings and pongs carry the sender's own clocks. A pong bounds their lead from above and any later message from below, so no delay counts as a freeze.
A peer of an earlier release sends none. A first version waited for its word, and would have ignored the other peer for good; that was found by reading.

## Cost

About 30 bytes in a ping, and twice that in a pong. A node that thaws surveys its peers again before it votes, as at a start. After a freeze beside a dead node, JSON writers wait as [after a boot](who-writes-after-a-boot.md), and agents go on.
It was tested only in the simulation, since no hypervisor was at hand.

## Left

- The node was not running when the snapshot was taken, or restarts before it hears a peer. `OldDiskTest.norOneThatHasItsMachinesMemory` is expected to fail. The machine's uptime in the anchor might tell; that was not tried.
- The hypervisor moves the monotonic clock on as it resumes, or c was frozen for as long. Nothing then tells it from a pause.
- By reading, a question that reaches a before c's first ping does may still be answered from the snapshot.
