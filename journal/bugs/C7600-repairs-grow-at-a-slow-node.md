# C7600: repairs of packets grew until a slow node was taken for dead

**Found by** `OverloadTest.aSlowNodeAnswersWithinASecondWheneverTheDeathComes`, which failed at 1.04 s once the agent no longer marked the counts of devices that do not count.

**Wrong guess.** That one of the new changes had made changes slower. They had only drawn other random numbers: 7e1790c passed its seed by 17 ms, and failed on the next.

**How it showed.** A trace of what reached the slow node had proposals of 350 to 820 KiB, where the agent's window was 16 to 50 KiB. One of them held the node for 0.8 s, so its peer took it for dead and refused every change.

**Cause.** [`PieceSize`](C71-repairs-of-packets-hold-up-changes.md) sizes a repair by how much longer than a baseline the last one took. The baseline was the quickest piece. But repairs begin when a node is slow already, so 0.2 to 0.5 s of work and waiting passed for distance.
A round that ends because its peer seems dead also takes about 0.5 s, however large it is, so nothing ever corrected that.

**Fix.** The baseline is at most an unloaded round of changes plus a ping to the farthest peer. `RoundTimes` knows both, and both follow a way that gets longer.

| The changes' p99, for deaths after 5 to 20 s | Seeds | Median, s | Worst, s | Over 1 s |
|---|---|--:|--:|--:|
| 7e1790c | 41 to 44 | 0.61 | 1.06 | 1 of 64 |
| With the fixes of the agent and of refills | 41 to 44 | 0.65 | 1.15 | 2 of 64 |
| And this | 41 to 49 | 0.39 | 0.70 | 0 of 144 |

**Tests.** That one, unchanged, and `PieceSizeTest.theTimeOfASlowNodesQuickestPiece*`.

**Cost.** A peer whose disk takes over 0.1 s to read packets is now asked for smaller pieces. That was not timed.
