# 1,000 agents beside 6, at 78329e4

`scripts/measure-scenario scenarios/many-agents.yaml`, and the same with `agents: 6`, once each on a 32-core virtual machine. Both held, with all 554 answers right and everything recorded.
The host took 1.8 cores during the first and none during the second, so the first's times are too high by an unknown amount. Threads' cores are from the later half of each run.

| | 1,000 agents | 6 agents |
|---|--:|--:|
| Wait: p50, p99, ms | 33, 210 | 24, 141 |
| Acknowledgement: p50, p99, ms | 14, 182 | 10, 20 |
| Recorders' cores | 12.2 | 7.6 |
| Their network threads for state and bulk | 4.4 | 0.9 |
| Their replication loops | 2.5 | 1.7 |
| The largest recorder's memory, GB | 4.27 | 4.19 |
| The simulator's cores, with its agents | 8.4 | 1.3 |
| Of them `ForkJoinPool`; the agents' links | 4.7; 3.2 | Under 0.25 each |

So an agent costs the recorders about 5 thousandths of a core, mostly in network threads.
