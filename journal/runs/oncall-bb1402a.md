# The on-call load at bb1402a, beside 1c5b57d

**The aim was missed, and questions fare worse than with 1c5b57d.** bb1402a fails 30% of them, where 1c5b57d fails 21 to 26%, and its median wait is nearly twice as long.
While the second node is paused, acknowledgements wait two to ten times as long. Catching up is quicker. No answer was wrong.

| Aim | | |
|---|---|---|
| No answer is wrong | Met | None of 65,328 |
| No node ends | Met | All five answered the checks after each run, and nothing restarts a node that ends by itself |
| At most half as many questions fail | **Missed** | 14, 42 and 33% more failed |
| No less is recorded | **Missed, narrowly** | In the quiet pairs, 9 and 2% fewer changes a second, and a share of 0.286 and 0.306 against 0.300. The medians are lower, but within the range of 1c5b57d |
| Acknowledgements are back to their earlier wait within 10 s of catching up | **Not shown under load** | The node caught up at about seconds 247, 236 and 236, and the questions end at 230. The last two runs were back by second 240. The first has no later reading |

## Method

    scripts/measure-scenario scenarios/oncall.yaml

The commits ran alternately, three times each with no warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. Each cell has the three runs in order.
The simulator shared the machine and fell behind, so neither commit was offered the whole load. The first run of 1c5b57d had a busy host, so the first pair flatters bb1402a.
All changes between the commits are compared at once, the simulator's and the scorer's included. Later fixes were not measured.

## Every run

| | 1c5b57d | bb1402a |
|---|---|---|
| Wrong answers, of 21,776 | 0, 0, 0 | 0, 0, 0 |
| Right | 11,966; 15,258; 12,876 | 13,363; **13,343**; 13,346 |
| Failed | 5,673; 4,597; 4,862 | **6,480; 6,524; 6,457** |
| Incomplete: needlessly | 2, 1, 1 | 0, 0, 0 |
| Incomplete: excused, as agents were behind or had dropped data | 4,135; 1,920; 4,037 | 1,933; 1,909; 1,973 |
| The first failure listed, at second | 32, 52, 48 | 81, 82, 80 |
| Median wait, s | 0.95, 0.46, 0.68 | **1.26, 1.35, 1.19** |
| Slowest reply, s | 23, 17, 16 | **28**, 15, **18** |
| Share recorded | 0.240, 0.300, 0.300 | 0.246, **0.286**, 0.306 |
| Changes a second | 172,000; 226,000; 228,000 | 211,000; **205,000; 223,000** |
| Packets a second, millions | 2.0, 5.8, 5.7 | 4.1, **5.0**, 6.2 |
| Acknowledgement p50, s | 0.30, 0.22, 0.23 | 0.28, **0.25, 0.25** |
| Acknowledgement p99, s | 2.2, 3.2, 2.7 | **3.7**, 3.2, **6.7** |
| From the restart to serving, s | Not kept, 29, 27 | 32, 29, 29 |
| From the restart to having caught up, s | 96, 89, 132 | 88, 77, 77 |
| Recorder cores | 19.3, 19.3, 19.2 | 19.6, 19.7, 19.6 |
| The questions' threads, cores in the later half | 4.7, 4.0, 4.1 | 4.2, 4.2, 4.1 |
| Recorder memory, GB | 6.56, 6.54, 6.56 | 6.48, 6.52, 6.50 |
| Disk for a state record, B | 21.1, 17.7, 17.3 | 18.0, **18.9, 18.6** |
| Simulator cores | 8.6, 9.5, 9.4 | 9.2, 9.1, 9.2 |
| The simulator fell behind by, s | 126, 98, 96 | 105, 109, 100 |
| CPUs waiting for the host, s | 419, 4, 2 | 8, 2, 2 |

In every run the p99 of the wait, and the time from a fault to the first right answer, were endless. The 1,000 failures that each report lists are all `the cluster is overloaded`.
No report has a complaint under `durable`, `closed`, `fresh`, `no_silent_loss` or `deterministic`. A node that did not answer afterwards would be one.

## Through the run

The summaries keep one span of 5 s in six, so the worst span may be missing. One node is dead from second 119 to 159, and serves from about 188. Another is paused from 203 to 215.

| Up to second | Acknowledgement p99, s: 1c5b57d | bb1402a | Median wait, s: 1c5b57d | bb1402a |
|--:|---|---|---|---|
| 30 | 0.38, 0.28, 0.30 | 0.29, 0.25, 0.31 | | |
| 60 | 0.60, 0.41, 0.46 | 0.54, 0.47, 0.46 | 0.37, 0.14, 0.19 | 0.17, **1.58**, 0.31 |
| 90 | 0.73, 0.48, 2.08 | 0.60, 0.53, 0.66 | 0.74, 0.17, 0.51 | **4.49, 4.71, 3.10** |
| 120 | 0.71, 0.81, 0.75 | 0.67, 0.58, 0.60 | 0.72, 0.22, 0.38 | 0.31, 0.80, 0.27 |
| 150 | 0.58, 0.57, 4.23 | 0.61, 0.68, 0.52 | 0.25, 0.60, 1.12 | 0.95, 1.10, 1.80 |
| 180 | 1.09, 2.43, 0.56 | **3.77**, 1.11, 0.66 | 1.23, 0.83, 0.69 | **2.89**, 1.12, 0.90 |
| 210 | 0.78, 0.71, 0.76 | **1.43, 5.67, 7.34** | 1.02, 0.90, 0.96 | 1.20, **4.30, 6.36** |
| 240 | 0.59, 0.43, 0.63 | **2.69**, 0.53, 0.35 | | |

## What it suggests

The causes are inferred, and none was tested.

- Questions are admitted as at [5b7af21](oncall-5b7af21.md), which failed 24 to 31%. Faster copying has not changed that. The first storm is ridden out, but 10 s after the second the median wait is still 3 to 5 s.
- Against 1c5b57d's medians, there are about 1,600 more failures, 2,100 fewer incomplete answers and 500 more right ones. Its runs differ too much to call that a gain: its best gave 1,900 more right answers.
- Acknowledgements do not wait ever longer. Of the spans kept, two runs have their longest while a node is paused and the returned one is still behind. 1c5b57d had waits of seconds too, at other moments.
  [Faster copying](../bugs/K26-returned-node-copied-too-slowly.md) may be the cause: [26068ea](oncall-26068ea.md) had it too, and a p99 of 3.9 to 6.6 s. But 5b7af21, without it, had 4.6 to 14 s.
