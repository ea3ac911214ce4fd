# A replication thread with slack

**Problem.** At full load on five machines, each node's one protocol thread took up to 74% of a core, and acknowledgements took 127 ms, or 414 with a node dead. On one machine they reached 30 s and more, and never came back
([the runs](../runs/where-the-time-goes.md)). There the threads ran for only half of the time, which looked like slack. **They had none:** they waited for a core for another 30%, and were stopped by the collector for the rest.

A thread that falls a second behind is sent no proposals, so its streams get holes. A stream with a hole on one replica needs both of the others, and its batch is refused whenever either lags.
Resent batches are decoded and compared, which took 12 to 17% of those threads. So falling behind adds work.

All figures are single runs of `experiments/recording-tape` on twelve cores, which it nearly fills. They have half of the packets or fewer, and the host was busy.

## What each step gained

| Step | Gain, alone |
|---|---|
| The protocol's thread is 10 less nice | Beside 36 busy loops, for 20 s: p99 from 4 to 20 s and rising, to 0.9 to 1.2 s. The threads got 1.2 cores in place of 0.75. The player was starved too, and offered under half of its 400,000 records a second |
| The journal's and the feed's too, and no others | **Worse.** At full load on one machine, the collector's threads then waited for five times as long as they ran, pauses reached 350 ms, and the collapse came 10 s sooner (0664e5b6) |
| The collector's, the network's and the sealer's as well | Not measured here |
| A beat of 20 ms, in place of 10 | Replication threads 2.64 to 2.54 cores, readers 0.70 to 0.54, agents 1.22 to 1.15. The median wait rose from 26 to 28 ms |
| A beat of 40 ms | 2.26, 0.40 and 1.06, and the journal 0.48 to 0.40. The median was 50 ms |
| A tick of 10 ms, in place of 5 | Ticks fell from 8% of the thread to 4 |
| A batch goes from the proposal's array to its tail, under one lock and with one write to the journal | Appending and marking fell from 31% of the thread to 23 |
| Votes and the starts of rounds go ahead of proposals | Not measured alone. With [rejoining](rejoining-by-shard.md), the last case of [K36](../bugs/K36-overload-test-was-eased.md) passes |
| A dead node's streams go to both of their other replicas | Not measured. In a ring, one node had inherited them all, and so one link with its window of 4 MiB |
| A full socket is written again within 2 ms, and not at the next tick | Not measured |

The beats are means of two turns each, in one run. The beat now slows from rounds of 15 and 30 ms, and not from 60 and 120: a busy stream has one batch in flight, and so left those beats out anyway.

With a node dead, at 500,000 records a second, all steps together took the four threads from 2.36 cores to 2.00, and the readers from 0.71 to 0.53, both at 190,000 batches a second.

## Options

| Option | Verdict |
|---|---|
| Slices: four threads for each node | Not built. They would get four shares of a full machine, but multiply the envelopes, which are a quarter of the work. Niceness gives the shares for nothing. Slices are still the way to three times the load |
| Make all other threads nicer, which needs no privilege | The node's questions would then lose to every other program on the machine |
| A larger window for agents | Not built. Nine full windows are already a second of work for a starved thread, which is when it is left out |
| The coordinator hashes for all | Hashing is 3% of the thread |

## Wrong guesses

- **That rounds were most of the cost.** Halving the frames saves a sixth. Nearly half of the thread is spent for each batch, at 1.7 µs, mostly waiting for the dozen cache lines of its stream.
  Those would have to lie in arrays by stream number, which was not built.
- That the collector's threads were best left behind. A pause stops the thread that was put ahead, so it must be ahead too.
- That the threads were blocked on locks. The profiles show under 1%.
