# A simulator in six cores

## The problem

At oncall.yaml's full load the simulator took 11 of the machine's 32 cores, and the main job did not fit beside it. The aim was 6, with the askers and the collector.
**That is missed: it takes about 7, and its askers 0.6 to 0.9 more.** It does now stay on time on a full machine.

[Three earlier attempts](an-on-time-simulator.md) had found the profile flat, and tuned it in place. It is flat because nearly every step waits for memory, so this attempt changed the order of the work and the layout of the data.

Figures are single runs of `DiscardedLoad` (no recorders, no TLS), with the busy phase moved to second 2, on 12 cores of a 32-core EPYC virtual machine whose other cores were overloaded.
One build's speed varied by 15%. The parts are from one CPU profile of 15 s each.

## Traffic: 4.5 cores to 2.3

| Part | Before | After | Change |
|---|--:|--:|---|
| Coding packets | 0.44 | 0.13 | The tape holds its trains coded, and a block copies the bits. The bytes are the same |
| Looking up hops | 0.58 | 0.22 | Classes lie in a row for each destination, not in an array for each switch. A member and its link are one word, in one array for all switches |
| Drawing pairs | 0.22 | 0.18 | Pairs are listed by destination and swept, so nothing is sorted or handed between threads. Flows come in the order of their sources too |
| Counting what ended | 0.20 | 0.09 | Rows go to a log, and are summed once, in a table that stays warm. A switch's trains are one call, under one lock |
| Counting transit and what was sent | 0.36 | 0.15 | Three busy threads have three sets of counters, where sixteen had sixteen |
| The truth's counts, and copying trains | 0.24 | 0.02 | Nothing is copied, and a pair's seconds are a list |
| Renewing templates | 0.48 | 0.29 | A suspended class holds its route's seq, so the tables are not read. The agent's index of templates takes one read |
| Staging hops and sealing blocks | 0.84 | 0.70 | None, but fewer threads |
| The sealer's counts | 0.20 | 0.12 | No object for a row |

The changes were built together, so a row's gain is its share of the profile, not a run of its own.

**Any thread may take the next eight racks.** Before, each thread had fixed destinations, so it needed room to spare, and one that lost its core fell behind alone. Now one thread is always busy, and each further one joins 15 ms later.

Traffic of up to a million packets a second is drawn as before, number for number, so no small scenario changes.

### Not built

- **Replaying whole blocks.** 67,000 templates and 8,000 next hops change each second, so the hops would have to be coded again anyway. A cycle short enough to keep in memory would also repeat its pairs.
- **A round of a second, not a tenth.** Each block could then be built warm and sealed at once. But a rack's flows would meet the tables only once a second, and blocks would span half the time.
- **Writing a template together with its route.** Nearly every retagged route gets one within seconds. The two would then share a batch, and the recorders would get a third fewer batches.

## Changes: 3.0 cores to 1.6

| Change | Before | After |
|---|---|---|
| A change is encoded when its app sends it, and only stamped when its switch applies it. A tenant's entry, which no packet can meet, does not go by way of the switch's tables. Engines and switches have threads of their own | Applying 1.43, sending 0.15 | Applying 0.57, sending 0.56 |
| Each of the 16 engines has a turn every 20 ms, and makes all the edits that have come since. A sent bunch's switches and causes are fetched in short loops | Engines 0.78, sending 0.62, all of those threads 1.66 | 0.55, 0.29 and 1.05 |

The first step alone gained less than I expected, since what it moved to the sending was cold too: an app's delay is 5 to 50 ms.

An earlier attempt had refused to bunch edits, since that would enlarge the recorders' batches. Here each edit keeps the second at which it fell due, and its changes are due at their switches by that second.
A switch's delay is 200 ms on average, so they are nearly always still ahead. Only the records of the 117 controller devices come in larger bunches.

## Staying on time on a full machine

At full load the simulator's threads had each got a third of a core, like the recorders' ninety others. Its steps were up to 10 s late, and lock holders lost their cores.
The simulator stands for other machines, which busy recorders could not slow down. So above 10 million packets a second, the recorders that a run starts were made 10 nicer than it. That made nothing easier for them.

In one whole run of 0664e5b6 at full load, whose recorders collapsed at 40 s and filled the machine, it was at most 1.3 s behind, and its steps 1.1 s. A run of 16a35627, without this, was 30 s behind by second 70.

**It was taken out again,** since [storms at half load were slower with it](priorities-on-a-full-machine.md).
The worst lag was a pause of its own collector, while the agents' backlog grew. Its cores, while a recorder was dead:

| Traffic | Engines | Switches | The agents' threads and links | Collector and compilers | Steps and scoring | All |
|--:|--:|--:|--:|--:|--:|--:|
| 2.9 | 1.4 | 0.7 | 1.2 | 0.4 | 0.3 | 6.9 |

Most packet blocks were being shed then, and sealing them would add about 0.4. Without recorders the process takes 4.8 to 5.2 cores, where it took 8.5 to 8.9.
What is left is flat again. The largest parts are the rule engines' commits (0.7), staging and sealing hops (0.7), and the first touch of a switch's agent on each visit (0.3).

Without that priority, as beside a cluster that it is given, it still falls behind. On 20 cores with 170 other runnable threads, eight senders got 1.1 cores between them. So there are sixteen, of which thirteen usually rest.

## One real switch gains nothing that shows

`AgentBenchmark`, old and new in turn, on busy cores: 41, 51, 64 and 46 ns a packet before, and 42, 44, 40 and 78 after; 211, 233 and 222 ns a change before, and 219, 311 and 240 after.
Its data is in the cache, and its packets are not replayed. The goal of 20 ns a packet is missed.

## The askers

Their process took 0.4 to 1.1 cores in full runs, much of it compiling and shaking hands in overload. Keeping it to the first compiler made it dearer: 0.4 cores against 0.2, at 100 questions a second on a small fabric, one run each. It is unchanged.

## A sampler that resting threads would have blunted

The run checks packets that it samples from a sender picked at random. Once most senders rested, most samples would have been the same few packets of the lead-in. A sender is now picked as often as it has sent.

## Were drops lost when trains were first replayed?

No. A census had shown [3 to 7% fewer dropped packets](../runs/feed-and-returns-under-faults.md). Trains' sizes have a long tail, and the sum of a few thousand varies by that much from run to run.
[DroppedPackets.java](../../experiments/simulator-trials/DroppedPackets.java) plays one fault with trains drawn afresh and with trains replayed, for 30 seeds. About 100,000 packets are dropped in each run.

| Replayed against drawn | Mean difference | Deviation of one pair of runs |
|---|--:|--:|
| 07b56974 | +1.4%, give or take 1.0 | 5.6% |
| With the sweep | -0.2%, give or take 0.9 | 4.7% |

## What the recorders get

The census of 07b56974 and of the sweep, at full size and full load, over 25 s:

| A second | Old | New |
|---|--:|--:|
| State records; their bytes, millions | 512,138; 75.55 | 512,825; 75.65 |
| Templates among them | 67,143 | 67,942 |
| State batches | 191,032 | 197,240 |
| Packets sent; their bytes, millions | 40.14; 99.5 | 40.16; 99.1 |
| Packet blocks | 5,076 | 5,147 |
| Packets dropped; witnesses | 54,260; 833 | 55,252; 824 |
| Rows of pairs' counts; bytes of counts, millions | 943,049; 3.500 | 944,498; 3.504 |
| Distinct pairs in the 25 s; share of the busiest 1 and 1,000 | 1,034,993; 3.29 and 34.63% | 1,035,055; 3.29 and 34.59% |
| Distinct paths and templates in a block, for 1,000 packets | 34.5; 46.6 | 34.3; 46.5 |

That census predates the work on changes, and was not repeated at full load. For that work, 07b56974 and 957b11e7 ran side by side on 6,000 switches with small tables, at 50,000 changes a second and next to no traffic.
Records, causes and bytes agreed within 0.1%, and there were 1.9% fewer batches (38,853 for 39,606). A first such pair was void, since the old version was 12 s behind and catching up.

## A thousand agents in one process

`recorders.agents` deals the switches to any number. [1,000 held](../runs/many-agents-78329e4.md), at 1.6 times the recorders' cores for six. A twentieth of the load fits on 32 cores, and not on 12.

The first try never got its devices open. The agents' 3,000 threads took over 4 cores just to poll, and one network thread had thousands of handshakes to make. Links were given up and reopened until the process had no file left to open.
Real agents would each have a machine, so the cure is the simulator's: beyond 16 agents they use virtual threads, connect 16 at a time, and have a set of network threads for each 256. The three were not tried apart.
