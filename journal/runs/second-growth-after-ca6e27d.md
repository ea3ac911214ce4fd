# The second work after ca6e27d: half the load is recorded and answered

**No step towards the main job holds yet.** At half the on-call load nothing is refused, incomplete, wrong or shed any more, but the p99 of the wait must also be under a second, and with a node down it is 1.2 to 2.2 s.
The [three runs](oncall-26dc999.md) and [where the time goes](where-the-time-goes.md) have the figures.

## What was done

| Part | Decision |
|---|---|
| A returning node stands by, and serves after its survey | [Returning nodes](../decisions/returning-nodes.md) |
| Packets give way to queues, agents share a beat, and tails make less garbage | [Queues](../decisions/queues-not-delay.md), [one beat](../decisions/one-beat.md), [tails](../decisions/tails-without-garbage.md) |
| A question reads as of the feed, in 2 rounds where it took 9 | [Answering as of the feed](../decisions/answering-as-of-the-feed.md) |
| Fewer replays | [Replays beside rerouting](../decisions/replays-beside-rerouting.md) |
| The simulator is on time | [An on-time simulator](../decisions/an-on-time-simulator.md) |
| No full collections | [JVM options](../decisions/jvm-options.md) |
| Losses and wrong answers | L3100, W3002, W3700, and the remainders of L9024 and W9002. W3701 and W3702 are new, and open |
| For on-call | `why --html`, `ADDRESS:PORT`, a guide whose commands CI runs, concepts with a glossary, and a short README |

## What is in the way, in order

1. **Storms.** A storm's question costs 26 to 40 ms of CPU, and must cost about 12. [The design](../decisions/storms.md) is measured and not built: alike switches as one, and then one search for all askers. `QuestionReader` and `OutageTable` are not begun.
2. **Overload feeds itself.** Once marks are 3 s old, a question costs three times as much and is still let in. So the whole load on one machine never recovers.
3. **Catching up** takes 108 s at the whole load. A pause that meets a node which is still behind stops some streams for all its 12 s. That was not traced.
4. **Recording** takes about 16 cores with the feed and the collector, and the busiest replication thread is at 74%. Slices are not begun.
5. **The simulator** takes 8 to 11 cores at the whole load, against 7.

## Left open

- A node may pull a window's end back by 3 s on its own clock, and the judge allows 3 s on the asker's. One answer missed by 2 ms, which fails a run. The node should leave slack, but that changes pinned answers.
- `ReturnTest` failed once on a very busy machine, with an export `UNREACHABLE`. A wait was added, and the cause is not known. One case of K36 passes by only 60 ms of virtual time.
- No test bounds the cost of a recent stated end, or forces counts to be shed. P97 and P115 in the list of promises describe the old rules for giving way.
- [Nobody else has tried](feed-and-returns-under-faults.md) real overload by packets, a long-absent drained node under load, or power loss.
- [Ended streams](../decisions/ended-streams.md) are still on the heap (C05). C9005 and C9006 are untouched, and [some old scripts](old-scripts-and-tightened-checks.md) are outdated.
- Not built: an answer's `summary`, `explain DEVICE ADDRESS`, tenants, and incidents at scale. The manual is over twice its intended length.

## CI

| Run | Failed | Cause |
|---|---|---|
| 075b8ad | Nothing | [C3000](../bugs/C3000-trial-copies-lack-headers.md) had ended the one failure before it |
| cc0b0ce | The strict compile; one browser test | An unused variable; the new test ran after the one that kills two nodes |
| 27daeb7 | The install check | [C3001](../bugs/C3001-demo-nodes-pause.md) |
| eb70f30 | Nothing | |
| 3704e3c | `RealFrrTest`, with two links cut | [W3002](../bugs/W3002-window-ends-between-two-cuts.md), a wrong answer |

The strict compile of all modules takes under 4 minutes on 14 cores, and would have saved a run.
