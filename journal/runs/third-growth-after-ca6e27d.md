# The third work after ca6e27d: cheaper recording, and storms that are still too dear

**No step towards the main job holds yet.** Half the on-call load held in [two runs of three](../decisions/priorities-on-a-full-machine.md#recording-threads-ahead-or-not): in the third, the p99 of the wait with a node down was 1,175 ms. The fixes of W4810 to W4812 came after those runs. On five machines the full load is now recorded whole through the kill, the return and the pause, and 1.6% of the questions are refused.
[Where the time goes](where-the-time-goes.md) has the figures, and what stands in the way.

## What was done

| Part | Decision | Its aim |
|---|---|---|
| Known wrong answers: W3701, W3702 but for a just-started node, W4700, W9038, L4701; and the new W4200, W4702, and W4810 to W4812 | [Bugs](../bugs/README.md) | Met |
| Alike spines are traced as one | [Switch classes](../decisions/switch-classes.md) | Missed: 6 ms for a healthy pair, not 3 |
| A pair's outage is judged once | [Judging once](../decisions/judging-an-outage-once.md) | Missed: sources share nothing, so storms gain little |
| Late marks stay on the index; storms are spread; fewer rounds | [Late marks](../decisions/late-marks.md), [spreading](../decisions/spreading-a-storm.md), [rounds](../decisions/fewer-rounds.md) | Missed: one machine still collapses |
| A node rejoins by shard, and its loop does less | [Rejoining](../decisions/rejoining-by-shard.md), [slack](../decisions/a-loop-with-slack.md), [priorities](../decisions/priorities-on-a-full-machine.md) | Missed: 36 s to catch up, not 20. No slices |
| Packets are checked in place, and written past the page cache | [Storing in place](../decisions/storing-in-place.md) | Missed: about 6 cores, not 3 |
| The simulator takes 7 cores, from 11; 1,000 agents on one machine | [Six cores](../decisions/a-simulator-in-six-cores.md) | Nearly |
| Counts as JSON, a Python module, and `explain DEVICE ADDRESS` | [Counts](../decisions/counts-as-json.md) | Met. Not timed |

[What someone else tried](rejoining-classes-and-counts-under-faults.md) lost no acknowledged record.

## Left open

- One run of the `crashes` check, at a load average of 80 to 185, had a write wait for 123 s. The seed passed on later code and a quieter machine, and the cause is not proved. Several tests timed out at such loads too.
- Nobody else has tried real overload, late recording on real nodes, a drain under heavy packets, W4702's fix, or the simulator's census on the last code. Only 51 compared answers used a shared judgement.
- Three tests are weaker in part: `SplitTest`'s drained node, `TrafficShapeTest`'s ranks, and `FedAnswersTest`'s reference.
- At a load of 0.7, acknowledgements stalled for 2 to 4 s with idle cores; checkpoints were blamed and changed, without proof.
- Not begun: ended streams (C05), slices, one link for each agent, `QuestionReader`, `OutageTable`, incidents at scale, tenants, ranges of ports, erasing a secret, 1,000 machines, and the shorter manual.

## CI

| Run | Failed | Cause |
|---|---|---|
| 0664e5b | `SplitTest`; the list of known issues | The story depended on which version a new node copied; K36's test had begun to pass |
| 82a19b9 | Nothing | |
| d5ba4dd | `EngineerTest` | [T4813](../bugs/T4813-a-slow-handshake-adds-a-trial-copy.md) |

## What was learnt

- Eight builds and test runs on 20 cores kept the load average over 100, so most gains were measured in bytes and not in time, and several late changes met their first live run together.
- Two remedies for the full load made half the load worse. A change that is meant for overload needs a run without overload too.
