# A simulator that is on time

[A later attempt](a-simulator-in-six-cores.md) replaced the senders and the tape that are described here.

## The problem

At half of oncall.yaml's load the simulator took 7 to 8.6 cores and ended 10 to 96 s behind, where a run may be 3. So the main job could not hold, whatever the recorders did.
The aim was the full load on time in 7 cores. **That is missed:** without recorders it was on time for the first 45 s, in 8 to 10 cores of a busy machine.
Beside recorders at half load it takes 5.4 to 6 cores, where it took 8.6. It was still 3.5 and 4.0 s behind in two runs on an idle machine, and 45 to 58 s on slow ones,
all before the last threads were added and the failed link was mended. The final code has not had such a run.

Unless they say otherwise, the figures are single runs of `scripts/measure-simulator`, with the busy phase moved to second 2, on 8 or 16 cores of a 32-core EPYC virtual machine whose other cores were
overloaded. One build's speed varied by 30% within half an hour. So only runs that were made side by side are compared, and a difference under 5% means nothing.

## Why it fell behind

A run gave one figure for traffic and changes together. The progress lines now give each, and the scripted steps. There were four causes. Recorders pushing back was not seen to be one.

| Cause | How it showed | Cure |
|---|---|---|
| Threads with no room to spare | Runs recorded all that was offered, and still only 12 to 16 of 20 million packets a second. A sender had 200 ns for a packet and took 180. The four threads for changes ran at 73 to 82%, and made half their changes once questions took the cores | 2.5 million packets a sender, not 5. A thread for every 25,000 changes, not 60,000, each of which works only when the others are behind |
| ZGC growing its heap | Stalls of seconds in `fallocate`, with 15 cores idle. Its heap is shared memory, which had no huge pages | G1, with the heap touched beforehand |
| [One failed link retired every class in the fabric](../bugs/C3500-one-failed-link-stalled-the-simulator.md) | Traffic fell 12 s behind from second 170, waiting for switches' locks. A ToR that loses a link gets a group of its own on all 6,000 switches, and a group's first member emptied a switch's cache | Only a group that the rules have found empty does that |
| Cold code | 1 to 2 s at the first drop, when the compiled loop is thrown away | None |

My first guess was the deploy at 110 s, with all changes waiting for a routing engine. No run showed that: steps were at most 0.4 s late once the heap stood still.

## What each change gains

| Change | Gain |
|---|---|
| Another collector, on 8 saturated cores | ZGC reached 29 million packets and 230,000 changes a second, and Parallel beside it 35 and 330,000. Later G1 reached 39 and 370,000, with pauses of 40 to 70 ms. Generational Shenandoah did as well until its first old cycle, and then fell to 33 and 280,000 |
| A fan-out's devices share one tuple | The first state had a tuple for each of 32 million routes. Set-up took 228 s of CPU in place of 274, with the rest of this table. About 3 GB is live |
| Background flows replay 16,384 trains; packets are coded in one loop; a source's buckets are worked out when it is read | Together, at half load with one collector: traffic 2.9 to 2.5 cores. They were not timed apart |
| Causes are copied when a change is sent, and its values fetched ahead | Changes 2.0 to 1.8 cores, in the same pair of runs |
| Senders rest 10 ms, not 2 | About 9% of traffic, switched within one run. 30 ms gained no more |
| Four threads for changes, not eight | 9 to 14% of changes, switched within one run. That is why further threads now wait until they are needed |
| A commit visits only the tables that changed | The engines' share of the profile, 12.3 to 10.7% |
| Each thread takes the arrivals for its own racks | Four shares at 0.4 of the load: traffic 4.0 to 3.8 cores, which is within the noise |

**The collector gained more than all the code.** The profile is as flat as [two earlier attempts](room-to-measure.md) found it.

Room to spare has a price: at full load 16 senders took 4.9 cores, and 6 took 4.1. A thread that wakes finds its caches cold, so the same work takes more CPU on idle cores than on saturated ones.
The rule engines took 1.9 cores in one case, and 0.8 in the other.

## What the recorders get

The census of 075b8ad1 and of the replayed trains, side by side at half load, for 20 s:

| A second | Old | New |
|---|--:|--:|
| State records; their bytes | 256,133; 37.47 million | 256,147; 37.47 million |
| Templates among them | 30,342 | 30,366 |
| State batches, to a sink that answers at once | 141,237 | 135,904 |
| Packets; their bytes | 20.20; 50.78 million | 20.12; 50.61 million |
| Packet blocks | 5,156 | 5,069 |
| Rows of pairs' counts; bytes of counts | 476,694; 2.114 million | 476,514; 2.113 million |
| Distinct pairs in the 20 s; share of the busiest 1 and 1,000 | 513,309; 3.58 and 38.06% | 513,298; 3.57 and 38.02% |

Batches and blocks are 2 to 4% fewer. Both depend on when threads wake, and the old version had 9 cores to the new one's 7. The run-to-run spread was not measured.

A second pair, of the final code on 1,632 switches at 0.15 of the load, agreed within 0.5% on records, templates, packets, rows and bytes. It had 0.6% more packet blocks, and again 3.5% fewer state batches, though the agent's
sender had changed too. In both pairs, the sampled blocks had 4 to 9% more distinct paths and templates. That may be the sample, which is one block in 32. **At that size, and with one collector, old and new took the same CPU.**

At second 170 a busy switch no longer writes again those templates that its agent had forgotten.

A tape is used only above a million packets a second, so no small scenario's traffic changes. That had stopped [an earlier try](../../experiments/simulator-trials/packets-drawn-ahead.diff).

## What failed, or was not tried

- [Fetching the agent's objects ahead](../../experiments/simulator-trials/agent-fetched-ahead.diff) moved 1% of the profile from the call to the fetch, and gained nothing.
- G1's cards of 128 bytes gained nothing. A pause target of 100 ms in place of 50 seemed to cut refinement, but the two ran at different loads.
- A train whose cells held offsets was simpler, but could not last over 35 minutes, which the codec's tests need.
- Making each engine's edits in bunches would keep it warm, but would enlarge the recorders' batches. So would longer bunches of flows. Neither was built.
- The profiler charged an inlined loop to `Train.add` in one run and to `TrueCounts.counter` in the next. With `dontinline` it proved to be three unrelated cache misses.

## Several hosts

**Four hosts of 8 cores offered the whole scenario at full load on time,** in one run of 0b5437b9 with five recorders on their own machines. They took 18 cores. Traffic was 1.8 s behind in the first five seconds, and never further; changes were 0.3 s behind at most.
At 41cd15d6, with ZGC, six hosts had taken 30 cores and fallen 60 s behind.

The busiest pair is sent by all of a share's threads, and its arrivals are taken by any once 32 bundles wait.

A train meets the tables that it finds on arrival, but is counted for the second of its sending. In a run that was 60 s behind, ten right answers seem to have been graded wrong for that: the counts had drops before the deny.
The longest crossing now counts as lag, and over 0.3 s the report says so.

**All senders still stop when an interval is 3 s overdue anywhere.** Every share's spines carry every other's trains, so one that is slow would otherwise queue without bound. By then the run has failed.
