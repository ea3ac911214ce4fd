# C20: stalls under load

**Found by** a model reviewing release 0.1.0. **Still open in part.**

**How it showed.** At half of Tallgrass's load an emptied node had caught up only after 78 s. With another paused meanwhile, acknowledgements waited 16 s at p99. After one kill at full load, 20 nodes never recovered.

**Cause.** While a node refills, each of its shards has two voters, so a second fault stops them. For the collapse: pings shared a queue of 16 MiB with the data, and were dropped when it was full. Two nodes that were only behind took each other for dead, and refused the shards that needed both.

**What was done.** Pings and their answers now go ahead of that queue, and data never crowds them out. `PeerLinkTest` shows that. They still share the connection's window of 4 MiB. The effect on 20 nodes was not measured. A slow ping no longer shows a node that its own sending is behind.

## The refill

The scenario that showed the bug needs 32 idle cores, so it was never seen to fail again. `RefillTest` takes its place, in virtual time: one of three nodes returns empty to 80 MB, while 40 devices write 3 MB a second. After 5 s another node is paused for 12 s. That showed four faults.

| Fault | Change |
|---|---|
| A stream that had just been copied met a hole at its next batch, and went to the end of the queue. So the node voted on almost nothing until it had copied everything | A new hole goes first |
| A copy of a busy stream is out of date when it arrives, so the next batch met a hole again | Batches that meet a hole are kept for 0.15 to 0.3 s, and written once it is filled (`EarlyBatches`) |
| A debt to the paused node had been paid from the other peer, and nothing noticed. The device stood still until the node resumed | Debts are reviewed after every copy |
| The pace that spares the acknowledgements went on while they were waiting for the copy | No pacing while a neighbour is down |

Each row adds to the one before. The waits are each device's longest.

| | Devices level with their peers 8 s into the refill, with no pause | Devices that never waited 1 s | Median wait | Longest wait |
|---|--:|--:|--:|--:|
| Before | 1 | 0 | 4.1 s | The whole pause |
| Holes first | 22 | 15 | 1.8 s | The whole pause |
| Early batches | 25 | 15 | 1.8 s | The whole pause |
| Debts reviewed | | 15 | 1.8 s | 6.0 s |
| No pacing | | 16 | 1.6 s | 4.7 s |

Early batches matter for hot devices. With four of the forty writing 1 MB a second each:

| | Every device level after | Devices that waited for the whole pause |
|---|--:|--:|
| Before | Over 60 s | 6 |
| All but early batches | 42 s | 0 |
| All | 30 s | 0 |

**Tests.** `RefillTest.whenAnotherIsPaused*` and `ResumeTest.aStreamThatIsWrittenFasterThanItIsFetchedRejoins`, which both failed before.

**Cost.** A node that meets holes holds up to 32 MiB of proposals. Nothing was measured on real nodes under full load.

**Still open.** A replica holds a prefix of each stream, so it cannot vote on a device before it has copied that device's history. With a second node out, the device waits that long. `RefillTest.noDeviceWaitsASecond` is expected to fail. Ending that takes replicas that vote on a suffix and fill in the past later, which changes the store, every read and the rule for moves. It was not tried.

Such a vote would also be wrong. Say that a and the lost disk acknowledged X, and a is now away. Until the node has copied the device's end, it cannot tell that from a history without X, and with c it would give X's id away.
Copying ends before pasts would only shorten the wait. `status` now says how many devices wait, and for which node (`RefillTest.statusSaysMeanwhile*`).
