# The on-call load at 5b7af21, beside 1c5b57d

**K25 is not fixed, and by most medians 5b7af21 is worse.** It fails 24 to 31% of the questions, where 1c5b57d fails 23 to 25%. Its median wait is about twice as long,
and in two runs of three it recorded less. The aim was half as many failures, with no less recorded. No answer was wrong.

## Method

    scripts/measure-scenario scenarios/oncall.yaml

The commits ran alternately, three times each with no warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. Each cell has the three runs in order.
The simulator shared the machine and fell 96 to 120 s behind, so neither commit was offered the whole load. The first pair ran on a busy host.

## Every run

| | 1c5b57d | 5b7af21 |
|---|---|---|
| Wrong answers, of 21,776 | 0, 0, 0 | 0, 0, 0 |
| Right | 14,638; 14,702; 15,060 | 13,426; 13,778; 14,917 |
| Failed | 5,068; 5,345; 5,284 | **6,166; 6,649; 5,156** |
| Incomplete: needlessly | 1, 0, 1 | 0, 0, 0 |
| Incomplete: excused by the scorer | 2,069; 1,729; 1,431 | 2,184; 1,349; 1,703 |
| The first failure listed, at second | 52, 53, 53 | 85, 81, 118 |
| Median wait, s | 0.56, 0.53, 0.54 | **1.44, 1.05, 0.83** |
| Slowest reply, s | 21, 24, 18 | 23, 24, 32 |
| Share recorded | 0.28, 0.32, 0.31 | **0.22, 0.26**, 0.35 |
| Changes a second | 188,000; 210,000; 225,000 | 186,000; 210,000; 229,000 |
| Packets a second, millions | 3.5, 6.0, 5.9 | 2.0, 3.5, 8.1 |
| Acknowledgement p50, s | 0.27, 0.23, 0.24 | 0.33, 0.31, 0.24 |
| Acknowledgement p99, s | 4.4, 4.1, 2.9 | **6.1, 14.0, 4.6** |
| Catching up after the kill, s | 137, 117, 96 | 135, 105, 152 |
| Recorder cores | 19.1, 19.3, 19.2 | 19.5, 19.4, 19.1 |
| The questions' threads, cores in the later half | 4.4, 4.1, 3.8 | 4.1, 3.9, 4.0 |
| Recorder memory, GB | 6.4, 6.5, 6.6 | 6.5, 6.6, 6.6 |
| CPUs waiting for the host, s | 280, 20, 2 | 118, 20, 4 |

The summaries do not show whether a node ended by itself, nor how soon acknowledgements were back to their earlier wait.

## What it suggests

These runs compare all the changes between the commits at once, so the causes here are inferred.

The fix of [C830](../bugs/C830-ordinary-questions-were-a-flood.md) rides out the first burst, as it was meant to. But this overload lasts for minutes, and questions get the same four cores as before.
A longer queue then answers no more of them, and each waits longer. It may also fail more: when a queue of 6 s becomes a flood, all that have waited over 0.6 s are refused at once.

Speed work is not shown to be the only cure. Two things were not tried: letting questions that are already queued keep their patience, and giving questions more of the cores.
8018822 [gave them over nine](oncall-0e96fb6.md) and failed none, but recorded fewer changes a second.
