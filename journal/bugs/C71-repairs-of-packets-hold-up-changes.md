# C71: repairs of packets hold up changes at a slow node

**How it shows.** One node has half the speed that the packets need, and another dies. From 3 to 8 s later, changes still wait up to 5 s. The story's test passed by its seed.

**Wrong guess.** That the agent's window for packets reopens too soon. A trace of the bytes that reach the slow node, by kind, showed the window at its least, 16 KiB, nearly throughout.

**Cause.** The bursts were repairs. Unconfirmed packets were proposed again a MiB at a time, with no pace at all. Copies were sized by the delay of changes, which is gone
as soon as a piece is, so each lull let in another of up to a MiB.

**The rule.** Packets are repaired in pieces that are sized by the time that the last one took, to 0.1 s beyond the quickest (`PieceSize`), whether they are copied or proposed again.
And what a node puts off leaves the agent's window, so that it does not all return at once.

The simulation's fake store hid the gain: against its interface, it returned up to 41 entries whatever the limit in bytes, so a fetch of 16 KiB brought 900. It now keeps the limit.

Seeds 41 to 72, with the death after 5 to 20 s. Each figure is of the changes' p99, in simulated time. The packets saved were the same within 2% in all.

| | Median, s | Worst, s | Over 2 s |
|---|--:|--:|--:|
| Before (16 seeds) | 2.09 | 4.1 | 8 of 16 |
| Old fake; pieces of 0.25 s, not paced | 1.45 | 3.8 | 2 of 32 |
| Old fake; proposing again is paced and sized like copies, by the delay | 1.71 | 4.6 | 7 |
| Old fake; pieces of 0.1 s, paced | 1.20 | 3.6 | 5 |
| Old fake; that, and the window | 1.42 | 3.6 | 4 |
| The mended fake alone | 1.86 | 4.1 | 12 |
| And pieces of 0.1 s, paced | 0.96 | 4.0 | 1 |
| **And the window** | 0.96 | 1.1 | 0 |
| The same on 96 seeds, 64 of them unseen | 0.94 | 1.3 | 0 of 96 |
| And a node that seems down keeps its debts (not kept) | 0.96 | 1.1 | 0 |

**Test.** `OverloadTest.likewiseWheneverTheDeathComes`, which still fails with the mended fake alone.

## A second cause, which 96 seeds had missed

A later change drew other random numbers, and that test failed at 3.1 s. The node died just as the slow one had 2 MiB to work off. For 1.7 s no change was answered, so the agent's delay, which only replies raise, stayed at 12 ms.
With the first reply, two links each sent a full window of the packets that had piled up, ahead of the changes.

The window now also closes while changes are awaited and none is acknowledged. In that same run the backlog of changes was then gone after 2.1 s. On 64 seeds the median was 0.95 s, and the worst 1.4.
The wait for what the slow node had been sent before the death remains, and the test leaves it out.
