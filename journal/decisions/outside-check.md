# The outside check

The seeded simulation passed 10,000 seeds, but it shares its authors' assumptions, and has no JIT, no
thread pools and no CPU. So a second check was written from the promises and the docs, without reading
the code. [docs/promises.md](../../docs/promises.md) describes it.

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

The figures of the sixth run, with `drive --seconds 500`, on five recorders of 4 cores and a client of 8, under 10,000 changes and 500,000 packets a second.
Waits include the client's 150 ms before it tries another node.

| Fault | Longest write | Longest question | Questions failed |
|---|---|---|---|
| None | 374 ms | 240 ms | 0 of 4,315 |
| One killed | 178 ms | 70 ms | 0 of 412 |
| One paused | 184 ms | 191 ms | 0 of 286 |
| Rolling restart | 194 ms | 166 ms | 0 of 759 |
| One loses power, returns with an old disk, or is replaced | 185 ms | 172 ms | 1 of 2,051 |
| One cut off from its peers, both ways or either way | 181 ms | 193 ms | 1 of 1,090 |
| One slow (20 operations a second) or full disk | 97 ms | 96 ms | 0 of 967 |
| Two cut off from three for 10 s | 5.5 s | 680 ms | 153 of 196 |
| All lose power | 15 s | 2.8 s | 111 of 185 |

`local` ran at about 4beab0d on a machine with a load average of 67 to 173. It held every promise but `available`: on cold code, calls waited up to 1.7 s with no fault.

## Retention, clocks, membership, overload and repairs

Seven runs had passed or nearly passed, and yet a reading of the code found losses and wrong answers. All lay in what the check said that it left out.
It was extended by a model that wrote none of the fixes, and was first run against 0.1.0, to see it fail.

| Trial | At 0.1.0 | Known before? |
|---|---|---|
| A node frozen for 2 s | 30 good lines refused as bad, and the simulator's devices stopped | Yes |
| Sweeps | An empty listing, called complete: 1 of 1,468 | Yes |
| Sweeps | One stated window gave 19 vertices and later 7, both complete, once the time before the spell had expired: 30 such pairs in four minutes | No |
| Slow repairs | Most answers blamed a harmless deploy, said `unexplained` or `never_worked`, or had no repair | Yes |
| Slow repairs | The loss "ended" 0.37 s early, while the last spine still dropped half the packets | No |
| Overload | With every sync at 0.5 s, 1 to 11 of 50 questions about old time were incomplete, though all nodes were up | No |
| `credential rotate` | The node was cut off for good, and the next `node add` never finished | Yes |

The rack that joins late did not show its known fault: 0.1.0 already said `expired`, for the slow fabric's controller.

### Choices

- **A preloaded library for clocks.** libfaketime works with the JVM, but has one offset: whether the monotonic clock follows is fixed when the process starts, and a
  freeze needs both clocks where a step needs one. Reading a clock took 493 ns with its one-second cache and 5,086 ns without, against 26 ns. `machine.c` has two offsets in a mapped file, and also
  delays syncs. The recorder's own rehearsal switches were not used, since the check should not rest on the product.
- **Overload by slow syncs.** A rate that overloads 2 cores does nothing to 32. With 0.5 s a sync, 16 writers for each node are turned away on any machine.
- **Deployed, not `cluster up`.** The rotation fault needs a node whose folder the command cannot reach, and each node needs its own environment.
- **The load in stretches.** A longer fixed load only moves the edge that the seventh run fell over. The simulator cannot be told to end early, but it can run twice on one cluster; its devices
  then restart, and 4 of 61 answers were incomplete for the gap. So it runs until the faults are over, and each fault waits for a run with room. The cost is up to one idle run at the end.
- **Waiting for coverage.** A quick trial waits until each kind of answer has come, a sweep has been seen or a write has been turned away, so a slow machine takes longer and checks no less.
- **No optimizing compiler in quick trials.** On two cores that other work also used, adding a node took 219 s with it, and the simulator could not start.

### What became looser, and what stricter

| Change | Why |
|---|---|
| An export may have holes | Only with a short retention, only if it says `expired`, and only for a record that was replaced, and first sent, longer ago than the age |
| `began` may be null | Only if it is older than the age |
| A node that was removed need not answer the simulator | Only in the run in which it was removed |
| In a full trial, the next fault waits for `/ready` | It did before, but `/ready` now means caught up. Waits after `/serving` count as those with no fault |
| Reads that no node answered | Were excused in the whole check by any fault of all nodes. Now only by a kill or power loss of all, in that run of the simulator |
| `available` | Now also limits frozen and stepped nodes, planned changes, the rivals, and questions under overload. These limits were set before any timed run |

### Runs with the new trials

No real machines could be had, so all were on one 32-core machine that was busy with other work, at a load average of 60 to 240. Every timed run failed `available` there, with waits of seconds under no fault. That says nothing either way.

| Commit | Trial | Outcome, apart from `available` |
|---|---|---|
| 06e0fc1 | `membership` | Nothing was lost in 24,701 records, and every procedure worked. `slow_repairs` and `deterministic` failed, as the new search for causes was not in yet |
| a4f3f98 | `crashes` | Ended at its second fault: the restarted node was not `/ready` in 60 s, while its peers came and went at a load of over 200. The simulator fell behind. No other checker failed |
| ac3886e | All quick trials | Passed, in 187 s |
| ac3886e | `retention`, stopped before its audit | 11 violations in 7,825 answers. A loss's beginning was 1 to 3 s late in complete answers, once the true one had expired. A working flow cited a key's first version, which sweeps keep, in place of the swept one that was current |

Held to two cores of that machine, the quick `clocks` trial failed: the clients used up the cores, and a node did not say `/ready` within 60 s. That is a time limit, which quick trials should not have.
They now go on once a node serves, as they did at 0.1.0, and slow their clients on fewer than five cores. `crashes`, `clocks` and `operations` then passed there, in 135, 212 and 169 s.

The full `clocks` and `overload` trials were not run to their end.

## At the edge of a sweep

The `retention` trial found 11 wrong complete answers in 7,825. Each took state from just before its window for known. The search for a loss's
beginning checked only the losing path for expiry, and a sweep had left an old route on another one. The working flow doubted only switches that
were late. Both now doubt expired tables (`SweepEdgeTest`). The next run had neither kind in about 24,000 questions, but one answer of a third kind:
node d said `unexplained` 0.2 s after node c had named the removed line, about a window two minutes old with ages of 30 s. I guessed at a sweep
between two reads of one question, which was [nearly right](visible-expiry.md#a-floor-that-moves-during-a-question).

## The full trials on six cores

Five recorders and the simulator use up six cores, and most of these runs also shared them with builds. A restarted node took 29 s to listen, and its peers then came and went, so three trials ended at a limit of 60 s.
They still found four faults that the quick ones had not.

| Trial | Found | Now |
|---|---|---|
| `overload` | 2 of 203 questions about a day-old window named the repository `unreachable` | To find the rest of an edit, the search asked for the next id. No replica can call that absent while it waits for a slow sync. An id beyond a mark that covers the moment is no longer asked for |
| `clocks` | A node that had just thawed answered as of the freeze | It [asks a peer](one-nodes-view.md#a-question-to-a-node-that-has-just-thawed). The next run held `fresh` |
| `clocks` | SIGTERM became a crash, when a round ended after the server had stopped | The reply is dropped. `NodeTest` holds the protocol's thread to make the race |
| `retention` | In one run of two, 7 repeats of a stated window came back up to 0.3 s shorter, six from a node that was refilling | A replica whose mark was under 1.5 s old was not made to check with its peers. It now is, [before a stated window is shortened](#a-stated-end) |

Neither run of `retention` had a wrong answer, among 16,560 and 19,576. The first missed a limit of 60 s after all six nodes were killed, while a test took half its cores.

### A stated end

In the failures that the log shows, the stated end was 0.8 to 1.1 s old and the answer ended at a mark, so the node's copy was behind and not its clock.

| Option | Outcome |
|---|---|
| Check whenever a mark is short of a stated end | Misses marks that are needed beyond the end, to close counts or tell a transient. Under slow syncs each batch of reads could wait 500 ms |
| Check only the device that shortened the window | The next one may be stale too, so it is a round for each |
| Ask on trust. If the window came back shorter, check all that was read in one round, and ask again | Kept (`StatedEnd`). Later reads need only reach the marks that the check found. Questions with no end, an old one or an answer in full pay nothing |

The second attempt uses no check that an earlier question made, since the answer that it must match may have come after that. It also takes the stated end for past
if the node's clock is up to 0.4 s short of it, as a healthy node's may be.

## The full trials on idle machines

The check was run, unchanged and once each, by a model that wrote neither it nor the product. [The results](../runs/outside-check-22d5a76.md) have the figures.

| Run | Commit | Records acknowledged | `why` answers | Outcome |
|---|---|---|---|---|
| `crashes`, `membership` on 8 cores | 033cbc5 | 31,941; 26,551 | 22,815; 26,137 | `available` broken 2 and 7 times |
| `clocks`, `retention`, `overload` on 8 cores | dea1ba6 | 36,656; 17,598; 19,368 | 25,530; 15,599; 8,382 | `available` broken 4, 2 and 2 times |
| Five recorders of 4 cores | dea1ba6 | 107,822 | 65,267 | `available` broken in the rolling restart |

All reached their end, and every other checker held, so the nodes that were not back in 60 s on six cores were most likely starved. The shortened stated window did not recur.

I expected eight cores to be enough for the time limits, and they are not. Five new JVMs and the simulator left 0 to 6% idle for the first 5 to 25 s, and for 90 s in `membership`, whose first fault starts a sixth.
No wait broke the limit with more idle than that. On five machines the new cluster's longest wait was 549 ms at most, under twice the load.

The five machines had these faults, in this order. Recorder e had six cores, and was held to four. The same run with a short retention was planned, and left out for its cost.

| Second of 840 | Fault |
|---|---|
| 10, 57, 86 | b paused for 12 s; a killed for 12 s, and its disk copied; c without power for 10 s |
| 110, 135, 158, 182 | For 16 s each: d cut off from its peers, e unheard by them, b deaf to them. Then a and b cut off for 10 s |
| 199, 228 | For 22 s each: c's disk at 20 operations a second, and d's full |
| 299, 338, 363 | a back with that copy; all without power for 3 s; each gets SIGTERM as soon as the one before is ready |
| 415 to 471 | a and b frozen for 2 and 10 s; c's clock an hour ahead, and d's an hour behind |
| 478 to 567 | e wiped; d drained and added again; c's certificate rotated |
| 604, 631, 657, 672 | A flood with all disks slow; b removed; all clocks 3 s back, and 3 s forwards |

| Finding | Evidence |
|---|---|
| `/ready` came before the node could carry its share | a said it about 6 s after it listened, with 1 to 4% of its CPU idle and its slowest reply in each second at 0.5 to 2.6 s. When b stopped, every node's replies took about 2 s for 2 s, and three questions' answers named a switch `unreachable`. No log called a down. Cold code is my guess; no profile was taken |
| Live questions are incomplete under overload, and no checker says so | 10 on five machines and 2 on one, each naming a device `lagging` |
| A node that joins the keepers may log that Ratis could not rename `raft-meta.conf.tmp` | Both new nodes of `membership`. No effect was seen |
| A removed node advises `credential rotate` | Its log, as its certificate was revoked |

## Review of changed tests, by a model that changed none of them

By reading each change; the old forms were not run again.

| Test | As strict as before? |
|---|---|
| `MissingFileTest` | Stricter. A flipped last write must now be refused. The old check of the mark remains, after the loss is accepted |
| `FlakyReadsTest` | Yes, with one more case. Its fake now calls every absent record unreachable, which would let the older cases pass on incomplete answers alone; the new case rules that out for one window |
| `ReturningReplicaTest` | Stricter. The old case now says that its streams announce gaps, and new ones cover those that do not |
| `RunbookTest`, `Hosts`, `NodeTest` | Yes. Only a node that a test stopped is started again afterwards, and a crash now fails at once |
| `RealFabric`, `RealCasesTest` | Yes, with the same 60 s. Case 59 need no longer show a loss, which no probe can see; it must quote the ban |
| `OpenApiTest` | Yes. It leaves out only the new header, which `ParametersTest` covers |
| `StoredDataTest` | Yes for all that 0.1.0 answered. It drops the chart's new edge intervals unseen; the changelog names them and `BrowserTest` covers them |
| FRR's `FabricTest` | Its checks are as exact, but of a weaker claim: without probes, `no_fault` and a finished repair became incomplete answers. Two checks of `missing` now allow further devices |
| `WithheldRecordsTest` | Yes. A crash excuses a null `began`, in a judge that did not check `began` before |
| The install check's window | **No.** It now ends before the API examples run, for all eight answers, though only `changes` needed that. A backup that lacked its last seconds, or the examples' records, would pass. The other seven could keep the later window |
| The quick trials | **Not as strict as when they were added.** They wait for `/serving` in place of `/ready`, and nothing else in them asks for `/ready`. On two cores their clients also run at 0.1 of the pace, where 0.1.0 had 0.25. They have gained three trials and `slow_repairs` |

## What the check does

As of f3c83a8.

`checks/promises` is written from the requirements and these docs, and uses only the commands and the [HTTP API](../../docs/api.md). It logs every
request with its payload, node, times and reply, and judges the log afterwards. It needs Linux, Python 3.11 and a C compiler.

```sh
python3 -m checks.promises local                 # every trial, with five recorders and load: over half an hour
python3 -m checks.promises local --quick clocks  # a short trial, with three recorders, for any machine
checks/run                                       # lint, the checkers' own tests, and quick trials: 3 minutes, or 9 on two cores
```

Each trial [deploys](../../docs/operations.md#deploying) a new cluster on loopback ports. If a promise is broken, the check exits 1 and keeps the record and the nodes' logs.
Time limits mean something only on a machine that runs nothing else.

| Trial | Does | With `--quick` |
|---|---|---|
| `crashes` | Pauses a node, kills one, wipes a disk, brings back an old disk, kills all at once, and restarts each when the last says `/ready` | The pause, which lasts until the others have served every kind of client; the wipe; 15 s on one starved core; the kill of all |
| `clocks` | Freezes a node with both its clocks for 2 and 10 s. Steps one wall clock an hour each way, also across a restart, and all by 3 s each way | One of each kind, with no restart |
| `retention` | Sets every age to 30 s. While sweeps run it steps a clock, makes the crashes and adds a node. It has no simulator | 12 s, a step and a pause |
| `membership` | Adds, drains and removes nodes, lets a destroyed one be replaced, kills one during a move, rotates certificates, and runs `node restart` | As `operations`: an overload, a rotation, an addition and a removal |
| `overload` | Makes each sync take 0.5 s on one node, and then on all while more writers come than the nodes take | |

The clocks and disks are upset by `machine.c`, which is preloaded into the recorders. The machine's own are left alone.

### Clients

| Client | Does |
|---|---|
| A quick fabric | Five switches, a config and an app, each a separate writer. Two rounds in three, a line denies or discards a pair's packets for a second, beside an innocent line. One switch is silent, and one rack joins after its route was removed |
| A slow fabric | Every 30 s a line is deleted and put back, often after a harmless deploy. Four switches follow up to 16 s late, in any order |
| Six ledgers | Rewrite a few keys in real time, citing each other's newest records, saved or not, and sometimes a device that never writes |
| Two rivals | Race different contents for one id to different nodes. The loser tries again |
| Askers | Up to 25 `why` questions a second about acknowledged time |
| Probes | Ask each node by itself, whatever its state: `why`, repeats of stated windows, `explain`, `tuples`, `export` and `status`. They aim at this instant and at the same again later, at each step of a repair, and at the times that a sweep is passing |
| The simulator | `sim run` with `checks/promises/load.yaml`: changes and packets through real agents, and live questions that it scores itself. It runs again and again until the faults are over, and a fault waits for a run that has room for it |
| An audit | After the faults, gets from every node within 60 s: a complete `status`, the members, every device whole, and an answer at each step of two repairs |

Writers and askers start at a random node, and try the next after an error or 150 ms. An incomplete answer is not retried. The two fabrics are
stamped a day back, so that they do not share the simulator's inventory, except under a short retention.

### Checkers

| Checker | Fails when |
|---|---|
| `durable` | An export that claims to be whole lacks an acknowledged record, or a node fails the audit |
| `closed` | A cited id is not shown and its device is not named, or `complete` and `missing` disagree |
| `fresh` | A record acknowledged 5 s earlier is called absent, or its key shows an older version; `status` silently omits a device or calls a silent one current, or stays partial in the audit; an answer that needs the silent switch is complete |
| `no_silent_loss` | A success counts fewer lines than were sent; an export has a mark past a missing record, or a hole that is not marked `expired` or that retention may not make |
| `deterministic` | Two complete answers for one stated window differ |
| `right_answers` | A complete answer's verdict, line, symptom, switch, share, beginning or end is not the truth, or a ledger's versions for a stated time are not |
| `slow_repairs` | A complete answer about the slow fabric has the wrong cause, beginning, end or `context.repair`, or a node gives none in the audit |
| `once_shown` | A read denies what an earlier read showed |
| `never_overwritten` | An id has two contents, or one that nobody sent or that was refused as bad; or a good line is refused as bad, as by a wrong clock |
| `expiry` | Something that must be kept is called `expired`, or a complete answer's window begins later than was asked |
| `recovers` | After the faults, a writer cannot save what it holds |
| `no_errors` | A node replies 500 |
| `runbooks` | A command fails; a node stops by itself or is not back in 60 s; or the members, each shard's three copies included, do not end as they were told to |
| `available` | Its promise above is broken, or a sound node's `status` is partial. Quick trials fail only if a paused node is needed for a write, an answer or a dispute, or if rivals wait 5 s longer than two plain writes |
| `exercised` | Some kind of request never succeeded, nothing expired, or an overload turned no write away. So a cluster cannot pass by refusing everything |
| `load` | The simulator got a wrong answer, lost a device, found a broken promise in the agents' records or, outside quick trials, fell behind; or a fault outlasted its run. If all nodes were off, its reads during that run may go unanswered |

The `test_*.py` files show each checker catching doctored records.

| The check leaves out | Because |
|---|---|
| The [targets](../../docs/performance.md) for load and waits | It makes 5,000 or 10,000 changes a second, and its limits are 1 s for a call and 60 s for a node's return |
| `available` for questions about the present | Its askers keep to acknowledged time. The simulator's live questions count only if they are wrong |
| That a node with an old or empty disk does not vote early | No second node fails while it refills. The seeded simulation covers this |
| Power loss, partitions and full disks, in `local` | They need real machines. A killed process loses no unsynced write |
| Damaged files, backups, spools, an agent whose memory fills, a flood of questions, the expiry of counts and packets, zones, upgrades, `losses` and `impact` | No client or fault has them |

### On real machines

[Deploy](../../docs/operations.md) a new cluster. On one more machine, whose clock agrees with the recorders', run the following. Make each fault by any means between a `begin` and an `end`.

```sh
python3 -m checks.promises drive run1 --cluster prod &
python3 -m checks.promises begin run1 kill a   # returns when the load has room for it
python3 -m checks.promises end run1            # returns when a is ready again
python3 -m checks.promises finish run1; wait
python3 -m checks.promises judge run1
```

| Kind | Meaning to the judge |
|---|---|
| `kill`, `pause`, `restart`, `freeze` or `step_clock` of one node; `add`, `drain`, `remove`, `rotate`, `node_restart` | Held to the limits of `available`. `add` and `remove` also say who the members must be |
| `power_loss`, `cut_off`, `slow_disk` or `full_disk` of one node | The rivals must go on |
| `overload` | `drive` floods the nodes with writes, and no question may fail |
| Any other | Its waits are only reported |

For a cluster with short ages, give `drive --retention SECONDS`.

## Three checkers became two

`checks/promise-extra` had its own command, namespaces, report and a second copy of the HTTP client. Its 26 parts are now phases of `checks/promise-check`, with the same claims, and one table shows every promise.

`checks/promises` stays apart. It needs no root, CI runs it, and its `drive` works on real machines, while the other gives each node a network namespace. Their writers and their models of the truth differ too,
so joining them means rewriting about 3,500 lines of checkers, and showing again that each catches a doctored record. That has not been done.
