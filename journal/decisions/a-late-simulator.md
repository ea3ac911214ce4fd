# Why the simulator was late on six hosts

**Problem.** In five runs of oncall.yaml's full load on six hosts of 8 cores, the simulator was 15 to 113 s late. A review put that down to share 0's extra work, and to every share asking for revocations each second.

**Neither is the cause.** In the next run, of e7ffd55, it was on time (traffic 0.8 s, changes 0.4, steps 1.3), in 17.4 cores. Share 0 took 2.5 to 2.9 of its 8, and its askers 0.3; the others took 2.6 to 4.4. No thread was over 71% busy.
The late runs' profiles were not kept. We believe that they had a slow host, as [two earlier ones](../runs/where-the-time-goes.md#21b97efb-full-size) did, or that overloaded recorders held the agents.

## One slow share stops every table

A train is counted for the second of its sending, so all tables and steps stand still while a second that ended 0.3 s ago has trains under way. Senders stop only at 3 s.
So a share that carries less than it is sent keeps a queue of up to 3 s, and then no change is made anywhere. Six shares in one process on too few cores spent 74% of the steps' thread in that wait.

## What was tried

All three are in [slow-shares.diff](../../experiments/simulator-trials/slow-shares.diff), and **none is shipped**.

| Option | Why not |
|---|---|
| Share 0 gets half a part of the switches, and one worker in place of two | It was built before the run above. It would give the busier shares 9% more |
| A share with two rounds of trains waiting says so, and the others begin no background flow until it has room | No gain was shown; see below |
| Pauses of rollouts that are overdue together share one catch-up, which spares three round trips each | The steps' thread was busy for a fifth of its time, with round trips of 4 ms |

Single runs of six shares in one process, without recorders. The machine's other cores were overloaded in all of them, so small differences mean nothing. The figures are the worst lags of traffic, changes and steps, in seconds.

| Run | As it is | With all three |
|---|---|---|
| 0.4 of the load on 8 cores, which it fills | 10, 1.9, 1.6 | 11, 3.9, 2.0 |
| 624 switches and 4 million packets a second; one share carries two thirds of its part for 20 s | 30, 28, 14 | 19, 14, 11 |

In the second, changes still stopped altogether for a while. We believe that what senders put on the way before they hear of the crowding already takes over a second to carry.

**What is shipped:** a share stops asking for revocations once its agents run, since recorders tell agents of each. That spares a thousand hosts 1,000 requests a second, and six hosts nothing that shows.

**What stands in the way.** A train that crosses shares costs 4.2 µs, against 1.2 in one process: 8.4 cores for 2 million a second. A sixth of that is coding it for the way, and the rest is that a rack's trains come from 36 pairs of shares, a few at a time.
