# A returning node costs its peers only the copying

**The problem.** At half of the on-call load a dead recorder was survived well, and its return was not. It served after 20 to 32 s and caught up after about 100.
If another paused meanwhile, writes waited 15 s ([the run](../runs/oncall-0b8f9ed.md)). Traces of each node (`experiments/recording-tape`, `TracedNode`) showed two feedback loops.

1. **Checks slowed the rounds that they waited for.** `Refresher.flush` looked at every open device after each 0.2 ms of other work, and after 3 ms fetched and proposed again what was merely in flight.
2. **Everything gave way to the returning node, and it to everything.** Hedged checks took 64% of its loop, so it copied 5 MB/s. What its peers wanted from it stayed queued, so they said that they were behind. It then took itself
   to be needed, and coordinated agents at a p50 of 800 ms. Its lag counted as overload, which throttled the agents' packets, and its own copying of packets to 64 KiB/s.

## What each step gained

Single runs of the tape on a shared machine, at half load.

| Step | Gain, alone |
|---|---|
| A check waits 15 ms for what is in flight, and many open checks are looked at less often | 250 checks a second, no fault: p99 of acknowledgements from 13 s to 38 ms |
| Nothing gives way to a node for the first minute of its return, and it takes no checks or agents while far behind | Three nodes: caught up in 43 s, from over 60. Worst p99 195 ms, from 1,213 |
| A stream's older rows are indexed once, when a read needs them | Replay of copied blocks: 6.1 s, from 7.4 |
| All three, on five nodes | State level after 18 s, from 51; packets after 27, from over 66. Worst p99 with another node paused: 97 ms, from 4,198 |

## What failed

- Replay on four threads gained nothing, except after a kill during catching up.
- An ahead-of-time cache with two fetches for each peer brought state no sooner.
- The second step gained nothing until the peers' "caught up" stopped flapping.
