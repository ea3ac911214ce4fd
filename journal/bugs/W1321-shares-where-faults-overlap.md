# W1321: observed shares where faults overlap

**Found by** a model running unused seeds of `sim generate`: see the entry of W1320. All three seeds still failed after the fix of W1231.

| Seed | How it shows | Cause, from reading the code |
|---|---|---|
| 27030222 | 0.357 observed, though no whole interval has passed since a second next hop died | `Feeders.ways` keeps the largest part of one counter's sites. One dead neighbour of three and two both give a third, so `CountedShare.steady` sees no change |
| 27030460 | 0.5958, where the run lost 0.55 to 0.58 since the loop moved | All loops have one site and one counter. A loop that moves to other switches and keeps its part looks unchanged, though other flows meet it |
| 27030249 | "At most 0.5278", where the run lost 0.530 to 0.534 | Packets that straddle an interval: see below. The share equals 9,345 of 17,707. Those are the packets of seconds 36 to 67, of which the judge's counts imply 9,348 lost. `Drops.Tally` may take three packets of the rival loss too many off the counter |

**Fix, for the first two.** Tell the ways in `CountedShare` apart by their switches and their dead neighbour, besides the counter.
A deny's entry stays out of the key, since a second deny of what is lost anyway changes nothing.
Both are right now. Cost: such a change restarts the count, so the share is the tables' until 100 packets are counted.
In 60 other incidents none turned wrong, and 150 answers were incomplete before and after.

**Wrong guess, for the third.** That one stretch's bounds were given for the whole time. A trace shows that this share is never divided into stretches.

**Fix, for the third.** A packet counts in the interval in which it was sent, and is recorded when it is dropped. Where more are recorded than counted, `Drops` widens the bounds by those that came just after the first interval began.

**Tests.** `OverlappingLossesTest`, and `HardMomentsTest` for 27030249.

**Not a wrong answer.** Half a rack is discarded from second 1 to 5, and the other half from 3 on. The share is 2,646 of 5,000, with no bounds: that of seconds 6 to 11.
The run lost 0.527 or 0.531 from second 4 or 3 to 11. The share is a true count of one stretch, as docs/traffic.md allows, and giving bounds in its place failed four tests.
`JudgeTest` demanded the count of the whole. It now demands that stretch's, to the packet.
