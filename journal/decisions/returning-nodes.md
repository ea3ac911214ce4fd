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

## Serving before it has caught up

Of a restart's 22 s, 15 went to a wait for the node to keep up, which under load always ran out. The wait guarded no answer: each read is checked device by device, and goes to the peers. It only kept questions off a slow node.

| Option | Verdict |
|---|---|
| A shorter wait | The cold node would get a fifth of all questions just when it copies most |
| `/serving` gives 200 while questions are still refused | A load balancer's questions would fail |
| **Chosen:** it answers whoever has no other node, and the client says when it has one | The Java client and the commands pass over it for as long as it is far behind, not just for 15 s |

An old or empty disk waits as before. Practice questions begin once the node no longer stands by.

## What else reached it

A profile of the returned node in `oncall.yaml` showed no copying at all for ten seconds after it listened. Its cores went to its peers' hedged reads and to questions, which it took whenever no peer said that it had caught up.

- Pings now say whether a node *stands by*, and whether it has *settled*. One that stands by is sent no reads, and a settled peer counts as serving even while it has something to copy.
- It stands by until it has the packets too, and copies those like state. Before, it took agents once state was level, and its own cold rounds then throttled its packets to 64 KiB/s.
- Replies tell the agents. They had tried it again and again: 300 to 4,000 refused batches a second, each a retry.
- A fetch takes five turns on two protocol threads, and the next waits for it. Behind the rounds of a busy node it moved a few megabytes a second, so a replica that fell behind stayed there. Fetches and copies now go ahead, for up to half of the thread.

The first patch had left a fault. While a third node was down, a check found the returning node to be no witness, and gave up at once. Now it waits, and that node copies the device first.
The new timing also uncovered [L3100](../bugs/L3100-snapshot-votes-against-its-lock.md).

## What failed

- Replay on four threads gained nothing, except after a kill during catching up.
- An ahead-of-time cache with two fetches for each peer brought state no sooner.
- The second step gained nothing until the peers' "caught up" stopped flapping.
