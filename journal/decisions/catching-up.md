# Messages, and the cost of catching up

At Tallgrass's size the recorders took 14 cores, and acknowledgements 273 ms at p99. The aim was 5 cores for recording, and well
under 100 ms through a pause and a kill. Both are missed: recording takes 7 to 8 cores, and p99 is 50 to 70 ms only while no node catches up.

The trials used a cut of that scenario: 6,000 switches with small tables, seven tenths of the load, and no questions. The machine was an otherwise idle
32-core AMD EPYC virtual machine, about 1.5 times slower than the one in [performance](../../docs/performance.md).

## Messages

At a fiftieth of the load, three nodes still took 1.6 cores for their network, protocol and sync threads. So I spaced things out. Each row is one
run, with the cheaper checks below, and p99 is the range over three spells of 5 s.

| Frames, syncs and envelopes every | Recorder cores | Acknowledgement, p50 | p99 |
|---|--:|--:|--:|
| 5, 2 and 2 ms | 10.8 | 14 ms | 63 to 126 ms |
| 10, 4 and 5 ms | 8.9 | 25 ms | 76 to 106 ms |
| 15, 8 and 9 ms | 8.5 | 40 ms | 82 to 193 ms |

Collection pauses set p99, so the second row costs little. The nodes follow it. An agent waits 5 to 15 ms, by how busy it is, so a lone switch is
as quick as before. The price is that a busy cluster cannot meet the goal of 20 ms.

## Work that was repeated

| Cost | Change |
|---|---|
| Each record was decoded four times to check it: a third of the network threads, and 14% of the protocol thread | A node does not check its own proposals again, and `PlainRecord` checks the usual record without building it |
| Tails live for seconds, so every collection copied them | A tail keeps its arrays through a seal, unless a reader has seen them. Collections became a third fewer, but no shorter. I believe that `status` and questions see too many tails |
| Surveys were 6% of the protocol thread | A thousand streams a second for each pair |

## Catching up

After a pause the *median* wait rose to half a second, so the healthy nodes were slow too. Five things fed that.

| Cause | Change |
|---|---|
| The simulator asked the returning node for `status` four times a second. Each call checked all its devices, ahead of the pace, and the protocol thread walked the list after every 32 tasks | It asks for the list of nodes. An operator could do as it did, so a check of over 512 devices is now paced too |
| Each fetch named 256 streams, of which about four fitted in the reply | It names twice as many as last fitted |
| The node proposed its unconfirmed tails again every 100 ms. Its peers had sealed them, and unpacking blocks to compare was up to a quarter of their protocol threads | While it is far behind and the others serve, it looks at one stream a tick and not 48 |
| It took agents after 15 s however far behind it was, and questions at once | It stands by. Doing so for any backlog shut out a node with one disputed stream for good, which `RivalsTest` caught |
| Copying ran at three times the rate of writing | It follows that rate. Streams rejoin one by one, so any pace above a single stream's ends |

Old and new ran in turn, three times each, without the third and fifth changes. A node was paused for 6 s, and 15 s later another was killed for 5 s.

| | Before | After |
|---|--:|--:|
| Cores with all well | 12.7 to 13.4 | 10.0 to 11.0 |
| p99 in the worst 5 s after the pause | 1.8 to 2.4 s | 0.7 to 1.6 s |
| The same after the kill, which came while the first node was still behind | 20 to 25 s | 0.6 to 1.1 s |

Those two changes were timed only on the whole scenario, once each way, and the earlier run was being profiled. The questions' p99 in the 10 s after the
pause fell from 267 and 176 ms to 142 and 94. The whole run's hardly moved, and the acknowledgements' went from 172 to 156 ms. Catching up still takes 15 to 18
cores in all. After a restart, much of that is the compiler.

## What did not help

- **The agent's hot loops.** I tried a memory budget striped by thread, loading streams ahead of sending, and packing bits in registers. In three alternating
  runs a change took 2.0 to 3.8 µs before and 2.7 to 3.0 after, and a packet 82 to 113 ns and 83 to 99. All three were taken out again.
- **ZGC.** On the nodes it cost half a core, and in the simulator a third of one. Acknowledgements were no better, in one run each.
- **Promoting survivors sooner** left the nodes' pauses at 37 ms.

## Not tried

- **Direct writes.** In a small test they took 0.2 s of CPU for a gigabyte against 0.6 to 0.8, which would be about 0.4 cores. They need padded files, and reads
  of the last block would race with the writer.
- **Holding a proposal that meets a hole** until the copy has come. A busy stream now often needs several fetches to rejoin.
