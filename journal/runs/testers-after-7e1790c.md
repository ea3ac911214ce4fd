# What the testers of the first fixes after 7e1790c reported

Each part is one model's own account. None had written the code that it tested. [The summary](first-fixes-after-7e1790c.md) says what became of the finds.

## The core under faults, at 2afa1d44

A model tested this, on five cores of an overloaded machine (load average 90 to 280). So no figure here says anything of speed.
No acknowledged record was lost or changed, and no recorder's fault gave a wrong answer. All eight finds show on one healthy node.

### What ran

- **Five runs of 200 to 260 s, with a checker of its own.** 79 devices wrote JSON: 66 switches with counts, and nine devices that rewrite keys, cite each other and restart hundreds of times. There were three to five nodes, and ages of 20 to 90 s.
  Faults: kill, clean stop, reboot, all killed, pause, freeze, cuts (both ways, each way, from one peer), a thin cable, a slow disk, empty and old disks. Two runs overlapped two faults, one added, drained and removed nodes, and two had late writers.
  Backups were taken during faults, and restored. Of 20,812 requests, each reply was held to a model: 454,598 exported records, 2,422 verdicts of `why`, 1,769 tables, 1,709 explanations, 804 traces, 622 windows of traffic and 172 complete lists of incidents.
- **A sweep in several passes:** 900,000 records of 220,000 keys, on heaps of 160 MiB, then a kill and an emptied node. Every last version and all 3,000 cited ones stayed. 750 citations were explained, all completely and rightly.
- **The project's promise check:** `twin_sweeps`, `twin_restarts`, `old_incarnations`, `two_miss_a_sweep`, `storm_retention` and `agents_in_faults`. It ran from a copy that does not mount over `/dev/shm`.

### Finds

| Id | What | Broke | In 7e1790c |
|---|---|---|---|
| W7005 | A complete `explain` or `why` takes an edit from 2 s after a record for its cause by key | P10, P131 | Yes |
| W7000 | Over 50 racks with no `transit` counts, a complete `incidents` omits silent loss | P197, P204 | Yes |
| W7001 | `incidents` gives one window another's silent losses, and calls an ongoing one over | P197, P199, P201 | Yes |
| C7004 | `incidents` of the last seconds gives 500 | P71 | No |
| W7006 | A row is open in a window that holds its repair | P199, P201 | No |
| W7002 | After a question about expired counts, lists of the present say `losing: 0` | P199, P200, P201 | Yes |
| C7003 | A stated window stays `lagging` after the counts have come | P28, P201 | Yes |
| W7007 | A complete list of the present is incomplete when repeated | P201, P202 | Yes |

### Promises

"Held" covers the cases that ran, and not a promise's whole sentence.

- **Held:** P1 to P9 (P2 for kills only), P11 to P14, P16, P20 to P23 (but for W7005), P25, P31, P34, P35, P37, P38, P40, P42, P50 to P53, P68, P72, P83, P90 (for recorders' faults), P92, P93, P114 to P116, P123, P128, P133, P134, P148, P153, P155, P160.
- **Broke:** P10, P28, P71, P131, P197, P199 to P202, P204, as above. P41 broke once, for `incidents` in `agents_in_faults`, probably by W7007; it held for the other reads.
- **Broke, and not traced:** P29: with no fault, writes waited up to 1.1 s and questions 2.4 s in `storm_retention`. P28: one answer there said `unreachable` outside any fault, after the last drain. Both need an idle machine.
  P30: five first writes, each with 100 s of history, took 5 to 9 s. None of the other 17,162 took 5 s under a single fault.
- **Unclear:** P36. In `storm_retention`, `status` gave no floor for the first 85 s or so, with ages of 20 s, and the check calls that broken. The first sweep seems to have waited for the faults, which would make `status` right. Exports said `expired` rightly.
- **Not exercised:** all the others. That is P15, P17 to P19, P24, P26, P27, P32, P33, P39, P43 to P49, P54 to P67, P69, P70, P73 to P82, P84 to P89, P91, P94 to P113, P117 to P122, P124 to P127, P129, P130, P132, P135 to P147, P149 to P152, P154, P156 to P159, P161 to P196, P198, P203 and P205 to P286.
  So overload, full disks, power loss, packets, upgrades, credentials, adapters, `check` and `watch` were not tried.

### Leads

- The untraced P28, P29 and P36 above.
- `Survey.judge` keeps a verdict's `missing` across windows. A young window was once `expired` for a switch, which may be that.
- Whether `watch` meets C7004 or W7001, with its short windows.
- With rival writers and overlapping faults, a disputed id took up to 23 s to settle, and a write 22 s.
- W7005 with declared rules, where the later edit might be confirmed.

## Testing the adapters, at 2afa1d44

A model ran the OpenFlow, sFlow, kernel and probe adapters on real Open vSwitch and FRR, with IPv4 and IPv6, and took pings and datagrams as the truth.
The labs had one recorder. Each find has a script and a control, and was run on 7e1790c too.

### What broke

| Id | What happens | Promise | In 7e1790c |
|---|---|---|---|
| W7056 | After an upgrade from 0.2.0, switches that do not count are `lagging` for good | P28, P158 | No, a fix caused it |
| L7060 | One flipped bit makes all of a probe's spooled counts a gap | P111 | Yes |
| N7050 | "No fault", for good, while IPv6 neighbour solicitations are dropped | P166 | Yes |
| N7058 | "No fault" for a server whose address the switch has taken | P166, P251 | Yes |
| N7059 | "No fault" for UDP while its IPv6 fragments are dropped | P166 | Yes |
| N7051 | "No fault" for a host whose flow writes a wrong Ethernet address after its output | P166, P252 | Yes |
| N7054 | "No fault", for up to a minute, if ARP's flows go while the adapter restarts | P166 | Yes |
| N7057 | "No fault", for up to a minute, after a link-local gateway goes | P166 | Yes |
| N7053 | "No fault" for up to 3 s in which no probe was sent | P166 | Yes |
| W7052 | An output to the input port is called a loop | P21 | Yes |
| C7055 | `adapter openflow` and `sflow` exit if the recorders are away for their first minute | P242, P245 | Yes |

### What held

- All four kinds were stopped by SIGTERM while the recorder was away. Each kept its spool, and the next process emptied it. All 10 flows, 10 lines and 10 kernel entries arrived, and every spooled second of probes. Samples were saved past the outage's start, but not counted one by one.
- Spools that 0.2.0 wrote were sent by this release.
- One flipped bit in a spool of 20,000 flows cost 23 of them, as a gap.
- One run of 170 s paused, killed and stopped adapters and the recorder 10 times, beside 11 known faults. Of 344 answers, 215 were complete. None was wrong, and no loss was invented.
- A paused or restarted `ovs-vswitchd` gave incomplete answers that showed the loss.
- On FRR, an IPv6 blackhole, a route by source, a fixed neighbour and a route to the wrong port each gave an incomplete answer.
- Three recorders on `::1` served Python and `adapter sflow`. IPv6 samples with extension headers and VLAN tags were all counted.

### Leads

- A clean stop during an outage spools no marks. So each switch that had no change has a gap for the whole outage, though the adapter watched it, and `why` about a spooled fault stays incomplete. Seen three times.
- An adapter that loses its switch, or is restarted, during an outage records nothing until the recorders return, even with a spool. That time is a gap. By reading, for a lost switch.
- After a restart of `adapter openflow`, a link that was already down is named with the restart's time. The answer is incomplete.
- If both probes lack the same second, `traffic` lists no gap for it, though `missing` names them. Seen once.
- With probes, `incidents` about a repaired fault is `unmodelled` for all switches, while `why` about it is complete. 7e1790c does the same.
- By reading: `log flags ip options` in an nftables rule hides it from the check for neighbour discovery; `resubmit` followed by `clear_actions` is taken for delivery; `adapter frr` ends as in C7055.
- Not tried: adapters against three recorders with one away, a full spool or disk, `openflow=tcp:`, more than two probes, controllers' cookies, and rotation of credentials.

## The operator's tools, at 2afa1d44

A model tested upgrades from 7e1790c, rollbacks, moves and backups on real processes. The machine was overloaded throughout (load 100 to 240 on 32 cores), so no wait was judged.

### Broke

| Id | What happens | Promise | At 7e1790c |
|---|---|---|---|
| L7100 | The node with the longest `counts.age` restarts during a backup. It exits 0, and the restored counts are `expired`, or called a `gap` | P40, P41, P257 | Yes, as L6407 |
| C7101 | A new node dies while it takes its share. `backup` exits 1, since the node that hands over is up and can never answer | P40, P37 | No |
| C7102 | The backup's host cannot reach one node that is up. `backup` exits 1, though nothing has expired | P40 | No |

### Held

- **Upgrade, rollback, add, drain, take back and remove,** with a kill, pause or emptied disk in each, six JSON writers, the simulator on 76 switches, and one node with short ages for traffic.
  All 20,064 acknowledged JSON records were on every node. Of 665 answers none was wrong. 11 were incomplete, ten of them seen to fall where the test had two nodes out.
  The simulator's run still counts as failed: also because two repeats were incomplete (not traced), and others went to a node that the test had stopped.
  Three backups, two of them during faults, restored every record, and gave the same 144 answers of `why`, `traffic`, `packets` and `losses`.
- **The same kinds of step under sweeps** (ages of 40 s, devices that restart often), with a whole host folder rolled back to the old release during a drain, and a removed name added again.
  In two runs, some 1,900 complete `tuples` answers, live and restored, equalled the writers' own tables, and none expired early.
  In the second, every acknowledged record was exported or named as expired. The first run's check of exports was void: it did not ask for `expired=name`.
- Draining the only node that had old counts passed them on whole.
- `backup` exited 0 beside a full disk, a paused node, and a node cut off from its peers either way or both. Those backups were not restored.

### Leads

- Keepers of a mixed cluster often log `ERROR RaftStorage: Failed writing configuration`, with `raft-meta.conf.tmp` missing, in `installSnapshot`. Two writers seem to share that file. No harm was seen.
- With one node's port silently dropping packets, a backup of 40 devices took 101 s by the old command and 130 s by the new. One run. `Server.AVOID_FOR` is 1 s, and the hedge waits 10 s.
- Once, with one port dropping the command's packets, the new `backup` ended with "HTTP connect timed out" for all three nodes, while the old one succeeded. Not repeated.
- By the code, an incident with no cause has another `id` on old and new nodes (P201), so `watch` may announce it again during an upgrade. The changelog has no step for that.
- Not run: old evidence and `watch --state` files, new adapters on rolled-back nodes, zones, unequal budgets, restores onto several hosts, and a drain whose only long-lived holder is lost and returns.

## The fixes of the writers, StoppedCounts and credentials (at 764f97a5)

### Finds

Each repeated, passes with its control, and is new since 7e1790c, where its script passes.

| Id | Rank | What |
|---|--:|---|
| L7151 | 1 | Python's `close()` in a SIGTERM handler raises in a busy program, and the unsent records are lost |
| L7150 | 1 | After Ctrl-C, leaving `with Recorder` raises about once in 70, likewise |
| W7153 | 2 | Opening 500 Python devices one by one gives a complete false loss of 100% |
| W7157 | 2 | A restarted switch whose first counts are late gives a complete no_fault, and then a complete loss (`StoppedCounts`) |
| W7158 | 2 | So does a Java source with `countsWatermark` that is behind at its start |
| C7154 | 3 | Total silent loss is not found at a Java switch of 0.2.0's manual that no packet has reached |
| C7155 | 3 | In a credential's last 12 hours, one sign-out ends all its sessions, even future ones |
| C7152 | 6 | Python with a relative folder never reconnects after `os.chdir` |
| C7156 | 7 | The idle start of a Java switch of 0.2.0's manual is a gap |

W7158, C7154 and C7156 share a cause: a Java device no longer counts from its opening. The changelog has no upgrade step for that, or for L7151.

### What held (one run each)

- Three nodes, one paused for 14 s: readers and sessions always got 200 from the other two, within 70 ms.
- A sign-out made while a node was paused held there as it woke, spared another session, and a second one survived `kill -9` of all nodes.
- Rotating a reader and a writer with a node paused: the old certificate and its session were refused by every node, and the running Python writer went on.
- Python's `flush` took under 0.5 s with each node paused in turn, and all its records were saved.
- A Java spool in an outage: `abandon()` and reopening, and `abandon()`, `close()` and a new process. All 600 records were saved, and the spool was emptied.

### Changed old tests

| Test | Verdict |
|---|---|
| `CallbackTest`, `PausedProcessTest`, `SenderTest` (two), `SuspendedSpoolTest`, `TrafficTest`, `SuspendedAgentTest` | The assertions are as strict. **The set-up was eased:** each now calls `countFrom(0)`, which no program of 0.2.0 does. `SenderTest.anIdleDeviceKeepsMarking*` and `TrafficTest.aRestartedDevice*` pinned 0.2.0's contract that an idle device vouches for no packets. That is W6453's cause, but programs rely on it too (C7154, C7156, W7158) |
| `SpoolDamageTest.aSuccessorWhoseClockIsBehind*` | Pinned a bug: it waited for refused records to be deleted, against P244. Now it asserts that files stay, and the rest is unchanged |
| `CredentialsTest.certificatesThatHaveAllExpired*` | As strict. It now removes the unexpired certificates, so that all really have expired. A new test has the old set-up, and expects exit 1 (P264) |
| `StopTest.aNodeThatIsBehindForLackOfRoom*` | Pinned a bug (C6408), and is reversed. One check is gone with no replacement in this diff: that once a killed node is back, another may stop and claim its stop. `unlessTheThird*` is only renamed |
| `AgentOverSocketsTest`, `promised-api.txt`, `test_fabricwise.py` | Only additions |

### Leads, not run

- Java's `Waits` also forgets waits under 150 ms, so many short ones (opening one by one, or room on a slow link) should show W7153.
- Python stops as in C7152 if the program drops root, or its folder is removed.
- With one node paused, a Python opening took 0.46 s and recorded a gap of counts. It did no harm to a new device.
- A cut-off node's `/serving` follows the admin's lease, so it should say 200 for 25 s in which readers are refused.
- Refused records now stay in a spool, so each later process's first `flush` should be false until the files are deleted.
- Not exercised: sessions in a rolling upgrade, rotating a node, five nodes, and the adapters' spools.

## The fixes to `why`, at 9aec3090

A model that wrote none of them. One-node clusters, fed through the HTTP API; most cases were also run on 7e1790c.

### Second reading of judges, pins and old tests (read, not run)

| Change | Verdict |
|---|---|
| W6840: `Inboxes`, `Workers`, `Controllers` | Judge unchanged. A step's end may be a little later, as it truly was |
| W6841: the gate before changes | Judge unchanged |
| W6842: `Tally`, `Truths` | Eased, soundly. With a late step a scripted answer is judged by its stated end, which must be an allowed one. "Late" comes from the simulator's times, never from the answer. Cases that must stay wrong are tested |
| W6843: `Tally`, `Windows` | WRONG becomes FAILED, only for a true answer. Nothing becomes right |
| `Reporter.open` counts from 0 | Keeps the old behaviour for the simulator, so it does not exercise the agent's new default |
| `SpellCheck` | Stricter one way: `at` may hold no place of another symptom, which the old judge demanded (it pinned W6202). Eased the other way: other symptoms' places are not checked at all, and nothing checks that the symptom is the commonest. An answer with the minor symptom and only its places now passes |
| `FilterJudge.isCounted` | **Eased.** A third sum is accepted: the drops at `at`, and all drops of other symptoms anywhere, within the loss's headers. A share that takes in another loss's drops can now pass |
| `SwitchClassesTest` | Pinned W6202. It now also checks the share, and that the index changes nothing. As strict |
| `RandomFiltersTest` | Pinned W6609. Still exact |
| `WayBackTest` | Pinned W6607. It no longer asserts the verdict, but asserts `missing` exactly. As strict |
| `LossSearchTest`, `TinyFabric` | Mechanical |
| Pins | No verdict changed. 13 of 240 digests in `generated` (seeds 60000008, 10 and 25), none in `oncall`; the rest are counts of reads. That the 13 differ only in `at` is the commit's word, which I did not check |

`Windows.mistake` does not allow a window to start earlier (W6601), so it would grade such a true answer wrong. At this commit the journal has no entry for these fixes of `why`.

### Finds

| Id | What | 7e1790c |
|---|---|---|
| W7185 | One counted drop turns the probes off, and hides a total outage | right |
| C7181 | `found` makes 0.2.0's `why` and `incidents` exit 2 | right |
| W7187 | A botched repair of an exemption is "enough alone", and the block is left out | names the block |
| W7180 | "Observed" shares of 99.9% and 1% where half is lost | right |
| W7182 | Drops counted at spines are still "no fault" | wrong too |
| W7186 | A gap on the way back, or a lag beside an old fault, passes for sound | wrong too |
| W7183 | A window inside one second hides lost replies | wrong too |
| W7184 | A listed rack is refused as not listed | right |

### What held

- Five files of 0.2.0's evidence open, with the right exit codes. All five only show the saved answer and say so (P232); none is diagnosed again. Today's five repeat.
- Silent loss of replies: open, over, by host and by port. Short windows on the way there.
- `complete_through` gave a complete answer in four cases with two lagging switches.
- Shares in three uneven loops of 11 switches are within 0.0007 of the truth. 0.2.0's were exact.
- 120 random histories of filters, and 120 of exemptions (360 questions, half with slow rollouts): no answer changed after later edits. Five differed from 0.2.0's: four better, and W7187. There was no oracle, so an error that both share would pass.

### Leads

- `rewritten[].all` is now true of a rewrite of one prefix of two, if the other is denied when the rewrite ends; and the first line says REWRITTEN when all were for only a part of the window.
- `Likely` and `CaveatRecords` narrow by `loss.at()`, which now leaves out other symptoms' places. Not tried on routers.
- `FirstLooks` does not ask whether the repository is complete, so `found` may depend on the time of asking.
- 0.2.0's `watch`, and a 0.2.0 node in a mixed cluster, may meet `found` too.
- Only read: W6160, W6350, W6409. Not tried: W6263, K6882, the page, several nodes, faults of recorders.

## `check`, "confirmed" on FRR, `watch`, `impact` and `losses`

At 9aec3090, with FRR 8.4.4 and one recorder. Each find was seen at least twice, and its control passes.

### Broke
| Id | Promise | What | In 7e1790c |
|---|---|---|---|
| W7215 | P208 | After a pause, `watch` skips an outage whose place failed again | No |
| W7217 | P208 | It skips a silent loss that ends just before a seam of its catching up | No |
| N7210 | P215 | `check` passes a lost policy if the file has no `frr defaults` line | Yes |
| N7211 | P215 | It passes a blackhole beside a next hop, which fails every static route | Yes |
| N7212 | P215 | It passes a group that is deactivated below its members' `activate` | Yes |
| N7213 | P215 | It passes a blackhole with distance 20 | Yes |
| N7214 | P21 | An undo is confirmed beside an edited as-path list | Yes |

### Held
- About 20 ordinary edits exit 0, most of them in files laid out as FRR writes them, and four with three lines of context. They were not loaded. Two exits 4 were loaded, and both lost pings.
- A new password on the spines withholds "confirmed" from a leaf's shutdown.
- Ten steps of overlapping lines, live: no alert ended early, and none stayed after its line went. Overlapping lines in a pause of 45 minutes were each sent once.
- `watch` goes on from the release's state file, and leaves an open alert open.
- `impact` by id and `losses` had the true counts for overlapping discards, a removed permit and silent loss.

### Leads
- `impact FILE:LINE` of a reverted line still runs to the present: "1,220 of 33,600", where by id it is 1,220 of 1,280. The code means it, as the removal is the line's latest edit. But that is the manual's form, and W6651's symptom.
- In one upgrade of four, two ended incidents with two causes each fired and resolved again under new ids. W6644's note names only open ones.
- Moving a group's `remote-as` below its members was exit 0, and is now 3. Changing a router's AS is exit 3, and `git diff --stat -p` is refused, both as in 7e1790c.
- Read, not run: catching up moves past a window whose list was incomplete, even for a passing reason. A resolved alert's `cause` label can differ from the firing one's across the upgrade ("was added", "was already there").
- Not tried: several recorders, a real Alertmanager, over 50 racks, unnumbered sessions, links and several repositories.

## The recorder's fixes since 7e1790c, at 83452187

### Finds
| Id | What | 7e1790c | Runs |
|---|---|---|---|
| L7241 | A full node that is one entry behind gives a backup none of its old counts. Exit 0. Needs unequal retention | The loss too, by reading. The minute's wait is new | One, and a control |
| C7240 | After one long pause of a node, each later pause of the other zone's node holds its questions 2.4 to 2.7 s. Caused by W1518's fix | No (run) | Two. The controls were the other node and the time before |
| C7242 | One incarnation without counts makes a whole backup INCOMPLETE, if its host cannot reach a node. Caused by L6407's fix | No (run) | One, and a control |

### What held, on real processes, once each
- **Sweeps, refills and restores.** Heaps of 112 MiB, 125,000 keys (more than one pass holds) with rewrites and removals, and 200 devices with 29 starts. One node missed a sweep and returned. Another was emptied, and killed as it began to refill. Then a backup was restored into one node. All four exported the model's live state, and no log had an error or a split.
- **Founding.** A founder was killed as the cluster began to serve. A write and a backup succeeded.
- **Readers and sessions.** With one peer paused, no read took over 0.04 s. With both paused, readers got 503. A sign-out made while a node was paused held there as it woke, and after all were killed. Another session stayed valid.

### Only read
L7601, L7602, K6887, C7600, real splits (L9024), C7155's last 12 hours, and C6301, C6302 and C6762 at their sizes. Nothing was found.

### The changed tests
- **`StopTest` is less strict.** Reversing one assertion is C6408's fix, and is right. But the test lost its check that a node may stop, and gets its claim, once a killed peer is back. So did the tester of the writers.
- `RevocationsTest` (a constant's name), `MarkerTest` (a helper), `OldDiskTest` (labels), `RollingUpgradeTest` (how it waits for a kill) and `SuspendedAgentTest` (its devices now say that they count) are as strict.
- `PieceSizeTest` keeps its assertion, and is given a bound of twice the round trip. So it does not show that pieces grow if that bound is too low.
- The simulation sets `hasHungUp` by hand, so no seed could show C7240. `FakeStore.pastAt` knows every hash, so runs of stubs are covered only by tests with the real store.

### Leads
- Beside a full node, one reply about an idle device ends its absence in `Holders`, so a long backup may wait its minute again and again. A backup of 24 devices waited once.
- A node whose peers are both paused held a reader's request for 5.1 s. K21's journal says "up to 3 s".
- Under a one-way cut, a peer that seems up but gives no new reading may keep `unopposedAt` old, so that a record which really is ahead is put off and never refused.
- A node that is paused just after its streams were listed may hold a page for the client's whole timeout, and so use up the backup's minute.
- journal/decisions/when-founding-ends.md still has the placeholder `TIMES`.

## The writers' later fixes, and `incidents`

No lost data was found. Each find repeats, passes its control, and shows on 7e1790c too.

### Finds
- N7272 (rank 2): a new flow that shadows the way of IPv6 solicitations gives a complete "no fault".
- W7271 (rank 2): many short `flush` calls invent a loss, as W7153's openings did.
- W7276 (rank 3): `incidents --since 5s` is complete and empty during a long silent loss.
- W7274, W7270 (rank 3): `incidents` keeps sums from before a restarted switch's, or a switch's first, counts came.

### What held
- Python under real timer signals: 295 handlers that recorded, counted and flushed, and 30,000 that raised, with a full backlog too. No record was lost or misnumbered. With the first kind the counts summed exactly.
- A flipped bit in a Java switch's spool, 9 times, 6 of them in counts. On one node, with state spooled too, exactly that second was a gap. On three, with one paused through the resend and asked as it woke, no loss was invented.
- Five orders of `write_actions`, `output` and `set_field` on Open vSwitch were all incomplete. An IPv4 fabric that drops IPv6 multicast keeps its complete "no fault".
- 130 complete lists of random windows, amid denies and silent losses, asked again: no 500, and no deny's row differed. Silent rows differed by W7007, W7276, or in their example pair.
- Only read: the kernel adapter's fixes (N7057, N7058) and C7055. Not looked at: N70, N7053, N7054.

### Second reading (by reading; no test was run)
- `Survey.orByATwin`: looser, as meant. A wrong list becomes `twin` only if the state records are identical and the list is not wrong for the twin. It still counts against the 1%. Two differences remain. Counts are not compared, though lists read them. And `why`'s judge keeps a *confirmed* answer wrong, while this has no such rule. The printed table has no column for `twin`, but the seed is listed below it.
- `MemoryTransport`: stricter, and as `Acceptor.claim` does. Only batches with a claim token are newly refused.
- faithful.spec.ts: the bound went from 1,000 to 800 ms, and the page now moves on at 900 (300 + 600). It still fails for a header that is missing or zero. As strict for its purpose.
- `RollingUpgradeTest.killAll`: as strict. It kills and awaits each process, and no assertion changed.

### Leads
- An exception from a handler inside `_Watermark.waiting` can leave its entry in `_waits`, which would hold the counts' marks for good. Seen once in 30,000, by looking inside the module. Two runs with 63,000 more did not show it through `why`.
- About 1 in 500 exceptions from a handler, in a program that flushes, comes out as `RuntimeError: cannot release un-acquired lock`. Nothing was lost.
- `LeftoverGaps` writes no `GapNotice`, and a node that stayed up still trusts that stream's notices. A replica with the counts but not yet the gap's record would show zero packets. Four tries did not show it.
- `SwitchCounts.through` passes a restart's gap, so drops that come later from a spool may never be read.
- A Java switch that spools only counts, and no state, is a gap from the cut to the kill, though the counts arrive. Seen once, with a damaged spool. It is honest.

## Second reading of the last changed tests

880a888e against 7e1790c, read and not run.

| Change | Verdict | Reason |
|---|---|---|
| Random edits of FRR: "confirmed, but no line to undo" | **Eased** | One cause without a file now skips the whole undo, even of the lines beside it, and no number of such answers fails the run, though whether seed 7903 may say "confirmed" is still open. |
| `FilterJudge`, tightened | **Eased**, less than before | It accepts both old sums and a third, which W6202 needs, so a share can still take in another symptom's drops from another loss that began between this one's `began` and `grew`. |
| The lists' rule for twins, tightened | **Eased**, less than before | 7e1790c had no such excuse; a confirmed row with a wrong or missing cause now stays wrong, but counts are still not compared, and `checkListed`'s mistakes (too few pairs, ended too soon) do not mark a confirmed row. |
| `SpellCheck`, tightened | Pinned a bug (W6202); as strict now | It wants every place of the symptom and no other, and rejects the lesser symptom, which `JudgeTest` tests. |
| `CauseSearchTest.aRemovalIsFoundBehindALaterLineWithItsKey` | Pinned a bug (W7187) | It still wants an exact, confirmed answer with the removal, and docs/causes.md says that an edit which changes nothing for the packets is no cause. |
| `FabricTest`'s `found` | Pinned a bug (W6209) | All three lines were there before the first reading, and the assertions are as exact. |
| `BackupTest`'s restart case | As strict | It still wants all three streams of every device restored; the set-up gains a floor, and that retention always leaves one is C7242's word, which I did not check. |
| `OriginsTest`, three cases | As strict for their purpose | The same assertions are made 5 s later, so these cases no longer check the answer during start-up, not even that it is `in_flight`. |
| `WayBackTest`: the brief loop | Pinned a bug (W9010) | A loop made by a line is no transient by docs/diagnosis.md; a real transient takes its place, and a new case wants the loops listed. |
| `WayBackTest`: the lagging switch | Pinned a bug (W2200's fix, reversed) | It wants `missing` exactly and the same place, and now also one cause. |
| `WayBackTest`: the rest | As strict | A null `began` became the true time, and the others are new cases or names. |
| `FeedsTest` | As strict | No assertion changed; the restarted switch also restates the route and links that replies need. |
| `UnheardSwitchesTest` | As strict | No assertion changed; the spine also restates its route for replies. |
| `LateJointCauseTest` | As strict, and more | The late spine is taken off the way back too, so only the cause search can name it; W5102 must now pass, and two cases are new. |
| 21 pins of the way back | As strict in form; content not checked | Exactly 21 digests changed (16 generated, 5 on-call) and no verdict did, but digests cannot be read, so that only the way back differs is the commit's word, "by those that were compared". |

So "eased and made strict again" holds for `SpellCheck`, and only in part for `FilterJudge` and the twins.
