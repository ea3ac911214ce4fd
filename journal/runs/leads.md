# Leads, and what became of them

Suspected faults that had not been shown. One that proved real has an id and a file of its own. Each was followed by a model.

## Replication

**A keeper's disk that is put back by under 0.2 s, just after a vote.** Real by reading, and not reproduced. It is the keepers' form of the rest of L30, whose journal file covers it: the peers' memory of a disk always lags its votes, and waiting for it only shortens the moment.

**A new cluster that took no write for 90 s.** Not reproduced. Every new cluster in the real-node tests of the recorder and the commands took writes, with a load average of 60 to 150 on 32 cores. Nothing was run to provoke it, and no cause was found.

## Store, retention and agent

**An emptied node refills from a peer that once dropped its packets.** Not so since L24: an empty replica skips only to the lowest floor among the holders, and waits for each that is not lost. `EarlyExpiryTest.anEmptiedNodeCopiesFromThePeerThatHasTheMost` is this case.

**`device retire` deletes a spool's sound records.** Read, not run. It records an ordinary later incarnation, so the spool meets the same refusal as in a takeover: what is dated before the retirement is saved (`LedgerTest.aLeftoverSpoolIsSavedUpToATakeoverAndFailsOneFlush`). What a cut-off device spooled after its retirement was never acknowledged, is dropped with a warning, and fails a `flush`.

**A dead connection for packets is kept.** Not so since C27: agents and peers open every connection through `Channels.to`, which sets keep-alive pings. `ChannelsTest` now shows that such a connection is given up.

**The changed key in `RetentionTest` hides a needless `unrecorded`.** It does not. In the old fixture the route cited one version of a key that the app then derived again from inputs which owe nothing to the line, and the route stayed. So either the new version still supports the route, and undoing the line cures nothing, or the route is stale. Without rules the records cannot tell which. A small copy of that fixture names the line, with the app as `unrecorded`.

**`Outbox` has two jobs.** Left whole. It is one state machine under one lock, and its backlog, marks, salvage, refusals and metering are classes of their own already. What a refusal does changes six of its fields.

**A young window about a lagging switch named the app as `expired`.** Read, not run. When no replay ends the loss, `MissingData` names every consulted device whose past is unknown at any time, since the cause may lie there. A lagging switch can keep every replay from ending the loss, so a swept app is named beside it. The answer is incomplete either way; the further name may be needless.

**Real, and fixed:** a backup during a sweep (L40), sweeps changing causes (W57), wide keys (L41), a sound progress line called bad (C37), `BODY_BYTES` (C38), L28 in `why` (W85), and large cited records (C48).

**Real, and fixed:** an export during a sweep (L52, and L61 for what it and L54 had left), a backup from a swept and an unswept replica (L60), counts that 0.1.0 had let go (L62), and a stale list of uncited gaps (L63).

**Real, and [fixed](../bugs/records-unseen.md):** an old progress line after a restore (L71), a gap that is cited as it is freed (with L72), and `tuples` during a silent restart (L73).

## Losses and lists

**`impact` omits a change that another fault hid for its whole life.** Left as it is. Such a change lost no packet by itself, and `why` about the same window does not name it either, so the list agrees with `why` as promised. Only a shorter window that ends during the change's life names it, as one of two causes that are each enough. Judged from the code; not reproduced.

**Real, and fixed:** a respelled route (W62); unrouted IPv6 (W63, W79, W80); `loss.at` and `symptom` by `since` (W64; where `began` differs too, it is W04's rest); `impact` of a repository's first line (W71); `changes --device` with a pattern (W72); an outage during a hijack's repair (in W77).

**Random histories, seed 420081 (plain, late, undeclared), not fixed here.** A guilty line is edited to another guilty value, with a 3 ms break in the loss. The edit is named and confirmed, but undoing it leaves an eighth lost. Seeds 420002 and 420043 (slow) are flagged too. In the first, which was read, the checker's truth leaves out the loss of a slow reroute, so a model believe that the checker is wrong.

## Causes

`BatchedReads.versions` does not have W34's mistake: it reads through a `Query` for one key, which matches whole keys only.

Random history 108 with `slow` is the checker's mistake. A link fails beside an older deny, and rerouting takes 6.3 s, so it is no transient. At the spell's last moment both must be undone, as the answer says. The checker looked only at settled states.

Seed 191 with `keep` is the checker's mistake too; see W67's file.

## Adapters

**N16 for the files of the FRR and OpenFlow adapters.** Not real now, by reading: both read their files through `ConfigWatcher`, which vouches only through its last look. No separate repro was run.

**N17 for iBGP and IPv6.** Real, and fixed: see N17's file. The tests use iBGP, `redistribute kernel` and a `network` line under IPv6, in virtual time. No real IPv6 BGP fabric was run.

**N17's old removal that is still listed.** No bug. The manual makes a removal that would have covered the fault on the same switch a joint cause, and this answer is incomplete and unconfirmed.

**A line under a new heading keeps its old author.** Real, and fixed as N34.

**Real, and fixed:** a full send buffer (N51), a kernel route that leads elsewhere (N52), a file that never rests (N53), and a gateway's ARP (N54).

**Running all real cases at once.** `-Dreal.cases=.`, as the manual gives it, meets the tests' default limit of 10 minutes. Give `-Dtest.seconds=7200`.

**`RealFrrTest`'s hijack was once `unmodelled` after its repair.** Not reproduced. That was before N55, whose fix covers the likely cause. One way is left, by reading: a window ends between two listings that are over 3 s apart, after the table lost a route that the first still had. That takes a listing of 2 s, at which the kernel's device lags anyway.

## Not followed

Nobody has shown or ruled out these. Most were seen once, or only read.

**Finds that were lost.** About 35 bugs were found in e6c1751 or in drafts on top of it. Their fixes and descriptions were lost before they were saved. The same areas were searched again: export and expiry,
allow-lists, restarts, secrets and the kernel's listing. That gave L64, L66, W136, W138, W139 and most ids from L68, W149, N74 and C60 on. Nobody can tell whether all the lost ones are among them.

| Area | Lead |
|---|---|
| Reads | `-0.0` is exported as `0.0` |
| Export | Recording large later exports again took 1.5 to 3 times as long as at eccbd63, on a busy machine |
| Cluster | A client asks only the nodes that are catching up again, even if another returns. `evidence` builds its JSON with no check of memory |
| Shares | With `--port`, other ports' drops count as `observed`. A busy host's quarantine read 0.4% while 58% was dropped. A deny reads as `no_fault` if its clients gave up before the window |
| Filters | A healthy pair under permits for single hosts is `never_worked`. Removing an unused permit can invent `grew` beside stray drops |
| `impact` | A route fault's count included the drops of a later blackhole upstream. Denies on two spines were each given all the lost probes. `losses` and `impact` across gaps are unchecked |
| Gaps | Beside a standing deny, a switch's gap makes `began` null, even for a loss that began minutes before it |
| Causes | On real FRR, undoing a blackhole that was added during a total silent loss was said to restore all |
| Probes | One answer said that 1,481 of 1,480 probes arrived. One with "Also lost" exited 0 with no "Not seen" |
| Kernel | A rule behind the main table is passed over even when that has no route. A bridge with one port and `flood off` is a complete `no_fault`. A default route by source for IPv6 makes a healthy IPv4 pair incomplete |
| Secrets | `--no-secrets-in` keeps `API_KEY_PROD=` and pairs of `name` and `value`. The default keeps a top-level `DEV=secret` and `enable: 20270104` |
| Retention | C63 was not tried on a node that is over its budget |
| Clocks | With a switch 1.5 s slow, a deny that was added again was blamed on its first version |

## Wrong answers that had no test

Each was asked again at 24acddab, and judged by `docs/answers.md`.

**An old deny and a removed permit as `each_sufficient`.** Real: W270. `Findings.withPart` always gives that relation. `MixedFiltersTest.norDoesOneThatDropsStraysHideIt` pins the wrong answer, and `FilterJudge` demands the permit, so a fix must first decide whether the definition lets the permit be named beside the deny.

**`restores` beside a standing deny (generated seed 55100035).** Real: W271, shown on a small fabric. `restores` is a copy of `loss.share`, which counts a packet where it is first lost. With the deny before the dead hop both are 0.25, and right. With the deny behind it both are 0.5, and only the share is right. It needs a replay with the older outages left in, and for an observed share no counter says what the deny would have taken.

**Random programs without rules, seeds 61003282 and 61000507.** Both real, and cut down to W272 and W273. In the first, the answer is right while the outage is open, and gains the edit once the filter is removed. In the second, the records cannot say which of two announcements would win, but the third line is innocent either way.

**The same, seed 61001115.** A stated limit. A bug is deployed while both spines are dead, and leaves no record. The oracle knows the hidden rule, and so rejects three answers. Each is unconfirmed and has that version in `context.untried`, as `docs/causes.md` promises.

**A standby leaf's uplink on FRR: half lost while all pings arrive.** Not run again. It follows from the equal shares that an `attachment` means. `docs/forwarding.md` gave that rule, and now gives this consequence too.

**Filter seed 5462.** The judge is wrong. A permit of port 80 is edited to another port, and then removed. `why` names both changes as `each_sufficient`. Without the edit the removal still comes, so both must be undone. `FilterHistory.linesAt` instead gives the line its earlier content for good, which also undoes the removal, and so finds the removal innocent. The judge is unchanged, and the seed is not among those that the tests run.
