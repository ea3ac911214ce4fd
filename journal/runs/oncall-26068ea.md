# The on-call load at 26068ea, beside 1c5b57d

**The aim was missed.** It was half as many failed questions, no less recorded, and acknowledgements back to their earlier wait within 10 s of catching up.
26068ea fails 12 to 17% of the questions, where 1c5b57d fails 22 to 26%. But it gives fewer right answers in every pair: those that it no longer refuses are mostly incomplete.
Its median wait is two to three times as long, and in the two pairs on a quiet host it recorded less. No answer was wrong.

The change to admission in 26068ea [was undone afterwards](../bugs/K25-waiting-questions-were-a-flood.md), and its faster copying kept. That combination was [measured at bb1402a](oncall-bb1402a.md). Without either, [24 to 31% failed](oncall-5b7af21.md).

## Method

    scripts/measure-scenario scenarios/oncall.yaml

The commits ran alternately, three times each with no warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. Each cell has the three runs in order.
The simulator shared the machine and fell 86 to 121 s behind. The first run of 1c5b57d had a busy host. All changes between the commits are compared at once.

| | 1c5b57d | 26068ea |
|---|---|---|
| Wrong answers, of 21,776 | 0, 0, 0 | 0, 0, 0 |
| Right | 13,999; 14,717; 15,112 | **11,759; 13,994; 14,615** |
| Failed | 5,033; 5,596; 4,859 | 2,621; 3,253; 3,668 |
| Of those, by second 125 | 1,861; 992; 955 | 0, 0, 0 |
| Incomplete: needlessly | 1, 0, 1 | 0, 0, 1 |
| Incomplete: excused, as agents were behind or had dropped data | 2,743; 1,463; 1,804 | **7,396; 4,529; 3,492** |
| Median wait, s | 0.69, 0.44, 0.45 | **1.43, 1.32, 0.99** |
| Share recorded | 0.20, 0.31, 0.36 | 0.21, **0.28, 0.27** |
| Changes a second | 182,000; 249,000; 246,000 | 191,000; **200,000; 222,000** |
| Packets a second, millions | 1.2, 6.3, 9.0 | 1.9, **4.5, 5.2** |
| Acknowledgement p50, s | 0.29, 0.23, 0.21 | **0.35, 0.36, 0.31** |
| Acknowledgement p99, s | 3.1, 14.0, 2.8 | **3.9**, 5.5, **6.6** |
| The same in the worst 5 s after the return | 6.1, 18.1, 3.6 | 5.4, 10.3, **11.2** |
| Catching up after the kill, s | 114, 98, 110 | 89, 93, 91 |
| Recorder cores | 18.3, 18.9, 18.9 | 20.8, 20.5, 20.1 |
| The questions' threads, cores in the later half | 4.3, 3.6, 3.8 | 6.4, 6.3, 5.5 |
| Simulator cores | 8.5, 9.9, 9.9 | 8.2, 8.5, 8.8 |
| CPUs waiting for the host, s | 649, 4, 4 | 14, 4, 3 |

The failures that the reports list first are all `the cluster is overloaded`. The returned node caught up only after the load had ended, so the wait after that says nothing.
Whether a node ended by itself was not measured: the count of processes that was added for it matched none.

## Shorter trials

The first 115 s, with the kill moved to seconds 56 to 76. One run each, so small differences mean nothing. The last two columns are means over the nodes, for seconds 105 to 115.

| Trial | Failed, of about 9,000 | Packets a second, millions | Questions running on a node | The returned node copies, MB/s |
|---|--:|--:|--:|--:|
| As it was | 1,574 | 3.2 | 14 to 15 | 24 |
| At least 8 questions at once, whatever the delay | 1,588 | 3.6 | 14 | 15 to 32 |
| Each read lends its core; state is copied at three times the writes | 1,674 | 6.5 | 16 | 54 |
| All three, and 23 threads for 16 | 58 | 4.4 | 21 to 23 | 55 to 59 |
| The floor of 8, the faster copies, and a least window of 128 KiB for 16 in the agents | 716 | 8.6 | 14 | 59 to 60 |

In the last, the node came back about 5 s later, after the storm. Its window was not kept, since it was not tried on slow nodes or thin links. It is worth trying.

## Why the rest needs cheaper work

Recorders and simulator use 29 of the 32 cores, so what one kind of work gains, another loses. In the quiet pairs, questions took 1.7 and 2.7 more cores, and 10 and 20% fewer changes were recorded.
Those 29 cores carry about half of the changes and an eighth of the packets that the scenario asks for. No order of giving way fits all of it.

That does not show that the smaller aim is out of reach. Three things were not tried:

- Beside a node that is catching up, a question spends about 0.8 s on checks with its peers, and otherwise under 0.1 s. Why is not known. `Replicas.ranking` prefers such a node to one that is merely late with a read.
- Packets are shed after 10 s, though the agent may have room for them.
- Counts give way at 250 ms of delay, before the questions that need them. That probably explains the incomplete answers.
