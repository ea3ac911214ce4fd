# The outside check

The seeded simulation passed 10,000 seeds, but it shares its authors' assumptions, and has no JIT, no
thread pools and no CPU. So a second check was written from the promises and the docs, without reading
the code. [docs/promises.md](../docs/promises.md) describes it.

## Choices

- **Record first, judge afterwards.** A checker is a function of the log, so it can be tested on
  doctored logs, and a failed run can be judged again.
- **A fabric with known truth beside the simulator.** Both need the one device named `inventory`.
  Taking it over from the simulator with a new incarnation was tried first, and was refused, because
  the old one was already marked past the new one's beginning. The check's fabric is instead
  replayed a day late, so its inventory has ended when the simulator's begins. The cost: only the
  simulator asks `why` about the present. The ledgers test freshness in real time.
- **Probes stay on one node.** A client that fails over would hide a stale node.

## Mistakes in the check

- The simulator reads its records back when it ends. In the first run it did so while the check had
  killed every node, and reported 23 violations. That reading now counts only if the faults were over.
- A call tries each node once, and then waits for those that have not replied. If all but a paused
  node refuse, it waits out the pause, where a real client would retry. This can lengthen a stall
  that has already begun, and was left as it is.

## First run on real machines

Commit c11d7df, five recorders of 4 cores (AMD EPYC virtual machines, 2 ms round trip), 10,000
changes and 500,000 packets a second. 68,637 write attempts, 75,280 acknowledged records, 23,481 answers.
No read lacked an acknowledged record, through power loss on all machines and every other fault.
The run failed all the same:

| Finding | Evidence |
|---|---|
| A complete, wrong `no_fault`, with no machine failing | 9 answers. Each window began in the 2 ms between a line's removal and the switch's. The leak was listed as a transient |
| A restarted node was half dead for 10 s or more after it said that it was ready | Its peers saw it come and go every 300 ms. The next fault then acted as a second one: single writes waited 4 to 13 s, and questions up to 4.5 s |
| The first questions on a new cluster were slow on every node | Up to 2.6 s |
| SIGTERM did not stop a node under load | 3 of 5 were killed after 10 s. On one machine, a node still ran 5 minutes later |
| Cancelled hedges closed connections between nodes | HTTP/2's limit on resets |
| A node that could not hear its peers answered "incomplete", so clients did not move on | 7 questions |

A destroyed machine could not be replaced in that run, because no new one was to be had. The
simulator then spent over three minutes reading back and was ended, and the audit was judged unfinished.
Five percent of the probes now aim at the edges of a spell.

## Second run

Commit 5086320, with the same machines, load and faults, and a replaced machine. All the findings
above were gone. With one node killed, paused or restarted, the longest write took 193 ms and the
longest question 341 ms, and none failed. It failed on two new things:

| Finding | Evidence |
|---|---|
| A stream stayed stuck after one fault | Two rivals raced an id while a node was down, and it came back with an old disk. Both contents were refused as busy for the remaining 4.5 minutes, and the export was incomplete. The same happened on one machine after a wipe |
| `status` left devices out, and did not say so | One reply, from the smaller side of a partition of two nodes from three |

It also showed two faults in the check, which were put right without touching a limit. The audit
went node by node, so the one stuck device used up the other nodes' time. And the simulator's reads
while every machine was off were counted as lost records.

The quick run first had the simulator and a wiped disk, and took 143 s on two cores. Without them it
took 60 to 66 s in four runs, and passed each.

## Third run

Commit e760b5d, with 470 s of load where the second had 530, failed on the same two findings and no
other. With one node killed, paused or restarted, the longest write took 207 ms and the longest question 330 ms. The stuck stream
was deliberate, safety over progress, until [rival writers were decided](rival-writers.md). `status` gained a `complete` field afterwards, and the `fresh` checker now
accepts a list that says it is partial.

## Review of three changes to the check, by a model that wrote none of them

| Change | Was the old check wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| Nodes are audited side by side (39ee0e5) | Yes: one stuck node failed the others | Yes. All still have the same 60 s, though none now waits for another | Kept |
| A partial `status` is accepted (b76d64b) | Yes, once a reply could say so | No. A cluster that always said "partial" passed | Each node must give a complete one in the audit, and so must a sound node while at most one other is killed, paused or restarted |
| "No node answered" is excused if all nodes were ever off (39ee0e5) | Yes, for reads during the outage | No. It also excused the reading back after the run, and failed repeats | Only the reads during the run |
| The reading back is ignored if faults outlast the load | Yes: it called records lost while all nodes were off | No. The run passed with the agents' records unchecked. `local` had 120 s of load, which its faults can outlast | Such a run fails, and `local` has 240 s |

The simulator's complaints carry no time, so a read that no node answered at another moment of such a run is still excused.

## Caches

Nodes began to keep what they had read. The probes seldom asked the same node twice about a moment that was still open the first time, and only a
complete answer was ever repeated. A new probe does exactly that, with `why`, with `explain` at a time, and with listings of tuples, which nothing had
covered. The ledgers' history is known, so these are held to the exact versions.

## Fourth and fifth runs

Both passed every checker at the first attempt, with the stricter check above. The fifth was made because the read path changed after the fourth was built.
The machines, rates and kinds of fault were those of the third run. Its schedule had not been kept, so this one was written before the fourth, and used for both:

| Second of 500, about | Fault on nodes a to e |
|---|---|
| 15, 35 | b paused for 12 s; a killed for 12 s, and its disk copied |
| 70, 155 | e destroyed and replaced; c without power for 10 s |
| 185, 210, 235 | For 16 s each: d cut off from its peers, e unheard by them, b deaf to them. Clients reached all |
| 255 | a and b cut off from the rest for 10 s |
| 280, 310 | For 22 s each: c's disk at 20 operations a second, and d's full |
| 345, 385 | a killed, and back after 12 s with that copy; all without power for 3 s |
| 415 | Each gets SIGTERM as soon as the one before is ready |

| | 9160959 | 3426896 |
|---|---|---|
| `why` answers; wrong | 20,982; 0 | 20,957; 0 |
| Longest write and question with no fault | 286 and 169 ms | 367 and 266 ms |
| The same with any fault of one node, in which no question failed | 182 and 195 ms | 190 and 203 ms |
| Questions that failed with two cut off from three | 183 of 233 | 153 of 197 |
| From starting on the old disk to ready | 15 s | 17 s |

- **A disputed id waits for a dead replica.** In the fourth run the rivals were refused as busy for 15 and 17 s, each time from a kill until that node
  was back, as is to be expected when the two live replicas hold a version each. No checker times the rivals, and `available` had been worded with no exception. It now has this one.
- **Far more questions failed in the partition** than the third run's 21 of 230. In the fourth, all came from the larger side, and named one or both of the
  two aggregation switches as unreachable. Which two nodes the third run cut off is not known, so I cannot say whether placement or the code made the difference.
- **The simulator kept ten complaints for each promise,** so reads during the outage could have pushed a lost record out of its report. It keeps 1,000 now.
  In each run it had two under `durable`, both reads that no node answered.

## Sixth run

Commit 97453b9 passed every checker at the first attempt, after catching up was paced by the load and reads were cached and shared more. The check, machines and faults
were those of the fifth run. Waiting for the new machine put all later faults 30 s back, and a and b were cut off 3 s later still. From starting on the old disk to ready took 18 s.

Two questions were needlessly incomplete with only one node out, where the fifth run had none. Neither fault is of a kind that `available` limits, and neither cause was found.

| Fault | Answer | What the record shows |
|---|---|---|
| e destroyed 36 s before | From c in 23 ms, with `check-agg-1` lagging | The loss began 2 ms before the window's end, so the answer had to look 0.25 s past it. A mark that reached that far had been acknowledged 35 ms before the question. The one before it was 5 ms short |
| d cut off 0.8 s before | From e in 16 ms, with `check-agg-0` unreachable | That device's writes were being acknowledged, and e's answers just before and after were complete or did not call it unreachable |

The second may have been a race in which a slow check with the peers replaced a later one, between a read's two looks at it. That race is closed.

With five nodes, all are neighbours, so the run says nothing about pinging the others in turn.

## Seventh run

At eeb3c27, with that race closed, the nine promises held, with no wrong answer among 23,869 and none needlessly incomplete with one node out. The `load` checker failed.
The schedule of faults had been rebuilt with one wait counted twice, so the rolling restart outlasted the load by 3.5 s and the simulator could not read back from one node.
It was not run again.
