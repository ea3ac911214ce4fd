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

A node that lags by a second is sent no proposals, and each stream that it had copied then has a hole again. A trace of its fetches showed it copying streams in further passes for as long as the first had taken.
Each batch after a hole was decoded, and answered with an objection, which kept it behind. While no round needs it, it now abstains without decoding, and writes the batches that came early without decoding too.

### On the tape

Half load, dead for 40 s, on 16 cores of a machine whose other 16 were overloaded. **These runs do not separate the steps:** the start alone took from 7.6 to 14 s with the same replay, and the last two rows had profilers or other work beside them.

| Code | Listening | State level | Packets too | Another paused: p99 of 2 s, ms | Its thaw: worst p99, ms |
|---|--:|--:|--:|--:|--:|
| Standing by until it has the packets | 8.1 | 21 | 31 | 39 to 54 | 391 |
| And copies ahead of rounds, and agents told | 7.6 | 25 | 34 | 25 to 43 | 373 |
| The same, every node profiled | 10.3 | 34 | 47 | 41 to 49 | 259 |
| And abstaining cheaply | 14.4 | Over 37 | 46 | 31 to 45 | 277 |

The pause itself meets the aim of 100 ms, since two votes decide and an agent tries another node after four round trips. **The thaw and the return's first seconds do not.** The peers' compilers then take three cores, against one, and no stack of their protocol threads stands out.
So recompiling after rarely taken branches is the suspect. It was not proved.

Copies going ahead gained nothing on the tape. The returning node's protocol thread was backlogged at 55% of a core, waiting for one, and its compilers were busy for 25 s. The gain is in virtual time: behind 200 ms of queued work on each node,
18 MB are copied within 5 s, against 2.5 MB (`ReturningNodeTest`).

### In `oncall.yaml`

One run at half load, on a 32-core machine that was a third slower than usual and had 50 threads waiting for a core. It had the first two rows above. The restart took 12.6 s, from 22 to 31, and **catching up still took 100 s.**
The node was also the one that is paused later, before it had caught up. Its profile showed two causes, which were mended after that run:

- It still spent a core on questions. The client had said that it has other nodes only until two had handed the question on, which in overload is soon. It now says so in a header of its own, without that limit.
- Its copying threads took 0.3 cores. The peers were delayed, so it copied at the floor of twice the writes. They were delayed partly because they did its work. The floor while it stands by is now eight times for state, and four for packets. Neither figure was tuned.

On a machine of the usual speed, two runs of c05faec3, which also lacks those two changes, served after 7 and 5 s and caught up after 29 and 27. Six runs of eeab82d4 had taken 19 to 25 s and 31 to 99. Other work came between the two, so not all of that gain is from here.

Their worst waits, a p99 of 1.9 and 4.2 s, came with the pause, which falls in a storm. The client's budget paid for 20 second requests, and the frozen node's other questions waited 2 s or more for theirs. A second request is now free once one node alone has been silent for 300 ms.
That cause was read from the code, and the gain is not yet measured.

A further run, of 0f76e6ac with other thread priorities, served after 11.4 s and **caught up after 99**. It had the cheap abstaining, but not the header or the higher floor. The node had next to no questions for 40 s, and was still copying state after 52.
Its protocol thread took 0.6 to 0.8 of a core all through, and its compilers as much. So the two changes may not be enough. Next to try: send it no proposals until the first pass has ended, and index copied blocks later, which is 29% of the copying.

In that run the pause met the node still behind, and some streams had no acknowledgement for its 12 s. The cause was not traced.

At full load on five machines of 8 cores, 0b5437b9, which has the header and the higher floor, recorded 99.3%. The node served after 7 s and **caught up after 108**. Acknowledgements took 1.7 s at p99. Before this work, some had stopped for as long as a node was dead.

## Not built: packets that rejoin at the head

The plan was to take live packets at once and fill the hole later. It moves the same bytes, so the node has its packets no sooner. It would let packets be acknowledged while a second node is away.
But packet blocks expire by their place in the journal, a replica's stream is a prefix to every rule of voting and refilling, and a hole reads as `expired`. All three would have to change. Copying the packets sooner came first.

## What failed

- Replay on four threads gained nothing, except after a kill during catching up.
- An ahead-of-time cache with two fetches for each peer brought state no sooner.
- The second step gained nothing until the peers' "caught up" stopped flapping.
- **Copying every node's packets faster while changes are delayed.** A node that is merely too slow then delays changes more once a death makes it necessary. The figures are the changes' p99 in `OverloadTest`, in virtual time, over twelve times of death.
  So only a node that has been away gets the floor, and packets that a busy node has missed may stay on two copies while the delay lasts.

  | Floor for packets | Mean, s | Worst, s |
  |---|--:|--:|
  | 64 KiB/s from each peer (kept) | 0.99 | 1.54 |
  | Twice the writes (one time of death) | 1.65 | |
  | A quarter of the time, unless a neighbour is down | 1.29 | 3.24 |
  | The same, unless it was lately skipped (`experiments/catching-up/packets-a-quarter-of-the-time.diff`) | 1.12 | 1.45 |

- Sealing after the replay instead of during it would save a third of a replay whose tails overflow. It breaks the bound on the replay's heap.
- Turning frames away on the network's threads, before the loop has noticed a pause. A loop that is only held up looks the same, and the loop mostly notices first.

Seed 1369 of `promisesHold` no longer sticks in a move. It is [C9040](../bugs/C9040-handover-waits-after-a-boot.md): a machine boots beside a dead one, and `node remove` ends the wait.
