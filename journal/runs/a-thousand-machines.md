# The on-call load from a thousand machines

## The questions, written before the runs

One machine has shown that [1,000 agents](many-agents-78329e4.md) cost the recorders 1.6 times what six do. It cannot show these:

1. Do five recorders take 6,000 switches from 995 real hosts, each with its own clock, kernel and connections, at a quarter of `scenarios/oncall.yaml` or more?
2. With one recorder killed and fifty hosts cut off, is every answer right, and are those hosts' switches reported as lagging?

A hundred machines come first, to find what would waste the large run.

## The answers

**No to the first: five recorders did not keep up with 995 agents.** The second is only half answered. No answer was graded wrong, and answers named the cut-off switches as lagging, but so many others lagged too that this proves little. On a hundred machines both held for the cut-off hosts.

All runs had `--load 0.25`, five recorders of 8 cores with a profiler on, and AMD EPYC virtual machines joined by tunnels, with round trips of 2 to 3 ms. Each is a single run.
A cut-off host had its routes to the recorders removed from 60.2 to 74.8 s, and the scenario's `agent_cutoff` held its records from 60 to 75 s. The last two builds had a one-line switch for the simulator's standing still, which was never used.

| Run | Machines | Commit | What happened |
|---|--:|---|---|
| 1 | 100 | c910bd94 | The first load had 14 of 37 million entries after 4.5 minutes. Each recorder received 240 MB a second, nearly all of it resent: [C5400](../bugs/C5400-overload-fed-itself.md), a fault of the product |
| 2 | 100 | 9ce899ee | The first load took 83 s. Then the simulator made no change at all, as its slowest host never closed a second in time |
| 3 | 100 | With hosts by tier | All recorded; 21,044 right, 374 excused by the cut, 237 needlessly incomplete, none wrong or refused. Wait p50 35 ms; with one down, p99 1,152. No promise check failed. The scenario's steps were up to 9 s late |
| 4 | 1,000 | cceaf9b5 | The first load took 215 s. Of 16,894 answers graded, 2,200 were right, 3,622 excused, 4,445 incomplete, 6,627 refused and none wrong. Steps were up to 83 s late |

Run 3's needless answers all came from 174 to 178 s, as the killed node rejoined and a few streams stood still for 3 to 5 s. That is C5401, whose cause was inferred; a hundred machines have not run its fix.

## What stopped the thousand

Acknowledgements took 1.3 s at p99 with only 5,000 changes a second and no question, so the cost follows the agents and not the load. At 40 s, by `top` on each recorder:

| | Busy |
|---|--:|
| The tunnel's two processes, which seem to be bound to a thread each | 74 to 90%; 54 to 70% |
| The replication loop | 35 to 43% |
| The machine | 64 to 77% |
| Established connections | 7,500 to 8,000 |

So the tunnel was the fullest part, and the likely limit. That is not proved. The product's share is that every agent keeps three lanes to every recorder, and sends small frames on all. One link for each agent was planned and never built.
The simulator adds its own: each share asks the recorders for revocations every second. With 95 agents, the loops were already at up to 67% and the network threads took 3.1 cores, at a quarter of the load.

The askers had a backlog when the 240 s ended, and the run was stopped four minutes later with no report. So `durable` and the other promises have no verdict. By then no device lagged, 418 had recorded gaps, and all five nodes still called themselves catching up.

The run took 554 core-hours, not the 400 that were estimated: 1,227 cores, ten minutes to start them, and four to copy and start the shares. The rehearsals took 95.

## What the simulator needed

| Problem | Options | Chosen |
|---|---|---|
| Every host had aggs and spines, so each of 95 made and served 1,000 calls a second. A host of one core was left with 0 to 0.3 of it, and the slowest held all tables still | Two cores for every host, which doubles the cost. Fewer calls, so that a train takes over a second. No standing still, which lets drops precede their causes | With over 32 hosts, each has one tier, and calls a peer at most 25 times a second. A host of ToRs then had half of its core idle, and the load was offered at its rate |
| The thread that takes the steps called every host about fourteen times a second | | It calls only the eight with workers, and does not wait for the switches' markers. Its gain alone was not measured |
| While tables stood still, the changes' lag was not counted, so run 2 reported 0.6 s | | It is counted |

**Wrong guess:** that 1,000 agents in one process had shown the recorders' side to be ready. They shared one backlog and a loopback, which hid both the resends and the cost of small packets.

## How the work is divided among few hosts

| Work | Where |
|---|---|
| Switches | Each tier is cut into equal runs, so a pod's ToRs lie with its aggs, and a zone's pods with its spines |
| Traffic | Above a million packets a second, flows go round the destinations ten times a second, and replay trains that were drawn once. A flow starts in its source's share. Each share takes it across its own switches and hands it on with its hops so far. The last records its packets |
| Background changes, and the last step from the apps to the switches | The apps' [workers](../decisions/simulated-routing.md#workers), which are dealt to the shares in the same order |
| Scripted changes, and topology and reachability | Share 0, which sends each worker the tuples about its own switches |

A share connects to share 0, to the shares at the other ends of its cables, and to those that its workers serve.
An interval of counts closes when no share has a train of it under way, so a slow share delays the counts and
loses nothing. History is played in step, in at most 5,000 ticks and one for each scripted change.

