# The feed's marks, returning nodes and replayed traffic, tried by a model that wrote none of them

It read the changes since 075b8ad1, and ran clusters of three or four real processes on an overloaded machine. No time here means anything, and no run was near the main job's size.

## On real processes

| Part of `checks/promise-extra` | Faults | Result |
|---|---|---|
| `late_spools` | Pause, kill, cut, empty and old disks, with 92 late spools | Held. 1,424 complete answers were as on a fresh node |
| `agents_in_faults` | Real agents among faults | Held, and so did the simulator's promises |
| `twin_sweeps` | Pause, kill, cut, empty and old disks among sweeps | Held. 635 complete answers were as on a fault-free node |
| `split_drained` | A split whose odd node was drained | Held |
| `late_gaps`, new | Eleven kinds, each with a return over a thin cable | Two breaks, below |

- **[W3700](../bugs/W3700-old-mark-hid-a-late-gap.md):** a replica that was behind hid a gap. It is older than these changes. What remains of it is W3701.
  Two runs after its fix had no such answer among 25,164 from nodes that heard their cluster.
- **A stated window came back shorter on another node,** by up to 2.5 s, beside a broken link: 13 of 1,766 repeats, 18 of 1,774 and 9 of 2,227. 075b8ad1 had none in 2,066.
  It came with [answering as of the feed](../decisions/answering-as-of-the-feed.md). The simulator's `deterministic` check cannot see it, since it does not compare windows.
  After [C3302](../bugs/C3302-repeat-was-shortened-to-the-feed.md)'s fix none of 2,338 did. What remains of it is W3702.

[Two answers that were graded wrong](two-wrong-grades-at-full-load.md) were right.

## Do the recorders get the same load?

Yes, as far as this size shows. `scripts/measure-simulator` took a census of 752 switches at 1.5 million packets and 8,000 changes a second, which is enough to replay trains. One run of each version kept up, and one stalled for over a second.

| In the runs that kept up | After, against 075b8ad1 |
|---|--:|
| Changes and their bytes, counted packets, rows of counts, the skew of pairs and devices | Within 2% |
| Packets and their bytes, lengths, gaps and IP ids | Within 2% |
| Batches of changes | -6.5%, probably by the agent's [beat](../decisions/one-beat.md) |
| Distinct paths in a block | -7%, and +4% in the other run: one block in 32 is sampled |
| Packets that are dropped | -3 to -7%, of under 1% of all. [Chance](../decisions/a-simulator-in-six-cores.md#were-drops-lost-when-trains-were-first-replayed): the old version's two runs differ by 5% |

## Were any judges or tests made easier?

| Change | Verdict |
|---|---|
| `incidents` in `agents_in_faults`: any example, and a lower `losing` for an incident of the last 8 s | Right. docs/incidents.md allows both, and more. The example must still give the row's causes. The part passed with the rule |
| `durable` asks again for 30 s | Right. Only a reply that cannot tell is repeated, and `fresh` still takes the first |
| `LongerWayTest` now demands that slow rounds shed nothing | A reversed rule, with [its reasons](../decisions/queues-not-delay.md). It also bounds memory |
| `FeedTest` waits 2 s for a silent home, not 1 | Follows the longer trust. `late_gaps` holds that to the promise |
| `StatedEndTest` lost two assertions | They counted diagnoses and checks of a class that is gone |
| `SplitTest.noRestartEndsIt` keeps the confirmation through each kill | Right for a story about restarts: a node that loses it has no split left. A split that ends so is no longer met there |
| `FedAnswersTest` leaves recent stated ends out of the late node's counts | Stricter on their answers, and weaker on their cost, which no test now bounds |
| One K36 case lost `@ExpectedToFail` | Stricter. It passes by 60 ms, so a change of timing may fail it |
| Scenarios and the pinned answers | No scenario changed, and none of 458 digests |

## Not tried

Power loss; a real overload of packets, beyond reading the agent's new throttle; a drained node that is long absent under load; the diagnosis's shared replays, beyond the pinned digests.
