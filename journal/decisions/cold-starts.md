# Stalls on cold processes

**Problem.** With five recorders on one machine, the [outside check](outside-check.md) saw writes wait 2.8 s with no fault, and 5.3 s in the restart
that follows a kill of all nodes.

## Load or the system?

The only machine to hand had 32 cores and a load average of 60 to 170. I sampled each node's threads once a second from `/proc/PID/task/*/schedstat`, which
gives time running and time waiting for a core. One node, in its first minute under load:

| Threads | Ran, ms a second | Waited for a core |
|---|---|---|
| JIT compilers | 300 to 1,250 | 4 to 13 times as long |
| Network (server) | 100 to 210 | 5 to 20 times |
| The protocol's | 35 to 80 | 5 to 20 times |

So the size of a stall there is mostly load, and over half of a cold node's CPU goes to the compilers. But the logs showed two faults that any slow start brings out.

1. **A stalling node called itself ready.** It skipped its wait if it was *needed*, meaning that some peer was down. A node that stalls misses
   its own pings' answers, so it was needed exactly when it was least fit. After a kill of all, every node was needed at once. The rolling restart then stopped the next node, which
   made the stalling one a necessary voter. Now a needed node serves, but is ready only when steady, and steady includes pings under 250 ms, since the
   protocol's thread can tick on time while the network's threads are behind.
2. **A slow survey never counted.** A reply after 500 ms was dropped, and a node needed ten in a row from each peer before it could vote everywhere. A repeat now keeps its id, and
   the first pass takes three.

| Run of `local` | Load average | Longest write in the rolling restart | With no fault |
|---|---|---|---|
| Before | 95 to 101 | 2.5 s | 1.3 s |
| Before | 83 to 108 | 6.5 s | 2.8 s |
| After | 59 to 72 | 1.4 s | 0.5 s |
| After | 67 to 173 | 0.7 s | 1.7 s |

Four runs under uneven load are weak evidence. `StartTest` shows both cases in virtual time.

**Not fixed.** The first questions of a new cluster still run cold on every node at once. The practice questions need 64 recorded racks, so they cannot help
before there are any. A built-in fabric to practise on, or an ahead-of-time cache of profiles, would; I tried neither.

**Wrong guess.** I suspected that a node reconnects to peers that it takes for dead, and drowns in handshakes. It waits 3 s first, and these silences were under one.

## What the stalls uncovered

In the second run a stalling node gave two complete, wrong answers. One read of a question found no replica, and the search for a spell's beginning took the
empty result for a working path. Any such read now makes the answer incomplete, and `FlakyReadsTest` fails each read in turn.
