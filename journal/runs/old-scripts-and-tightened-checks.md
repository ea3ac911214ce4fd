# The old bugs' scripts, and the checks that were tightened

A model ran these on one overloaded machine, so no time here means anything. The scripts ran against 075b8ad1. **None showed its bug.**

| Scripts | In all | Pass | Outdated or not set up | Not run |
|---|--:|--:|---|---|
| Of the bugs found in ca6e27d9 | 11 | 6 | C9003, C9004 | C9005 to C9007, which are about speed |
| Of those that it fixed | 93 | 88 | C830 | C673, C703, C706, C685 |
| Of earlier bugs | 40 | 29 | L74, both of N98, one of N99 | The seven of C64 to C69 |

Six needed `checks/port-to-after-seq` before they could set up: C9009, L600, W620, W622, W624 and W788. The scripts of the last row, and those for C and N bugs, ran only as copies made by that and `checks/port-to-listings`.
L600's passed because its cause was never shown, so it did not reach its moment.

| Script | Why | Verdict |
|---|---|---|
| C9003, C9004 | They wait for a stream to be freed | Restated before, as `resend_after_pause` and `resend_after_cut` |
| C673, C703, C706 | They need a release before ca6e27d9 | Retired |
| C685 | It is about FPM | Retired |
| L74 | It waits for one node to say `expired` of packets that its peers hold, which its own fix rules out. A copy that waited for that node's files to shrink did not set up either, and that was not traced | Retired. `OtherCopiesTest` holds the rule |
| C830 | Its copy could not find its scenario. It is about speed | Not judged |
| N98, N99's `tc` filter | They need debootstrap, and a script for QEMU that is not beside them | Not judged |

### The rest, at d9faee12

A model then ran those that had not passed, on three busy cores. **None showed its bug,** so the product needed no fix.

| Script | How it ran | Result |
|---|---|---|
| C9003, C9004 | As `resend_after_pause` and `resend_after_cut` | Both hold |
| C830 | Unchanged, on four cores | 599 of 599 questions right |
| Both of C64, and C65 | After `checks/port-to-after-seq` | Pass |
| C66, C68, C69 | Unchanged | Pass |
| C67 | Unchanged, but by itself: its 1,000 starts outlast the runner's limit | No start died. That does not prove the race gone, least of all on so few cores |
| L74 | No longer retired. `checks/port-to-floors` changes its one wait, [as was checked before](../bugs/records-unseen.md#l74) | Passes: 216 of 216 lists whole |
| Both of N98 | Unchanged, on Debian 13 from debootstrap | Pass, with all five cases |
| N99's `tc` filter | Unchanged, with `lab-qemu.sh` copied beside it | Passes |

| Scripts | In all | Pass, as they are or restated | Retired | Not run |
|---|--:|--:|---|---|
| Of the bugs found in ca6e27d9 | 11 | 8 | | C9005 to C9007 |
| Of those that it fixed | 93 | 89 | C673, C703, C706, C685 | |
| Of earlier bugs | 40 | 40 | | |

Most of those passes are the first run's. Eighteen were run again, since [paging](../decisions/ended-streams.md) touches sweeps and restarts, and passed:
C9009, N9008, N9036, W9001, W9002, W9035, C603, L601, L604, L605, L704, W757, W763, W788, L71, L72, L73 and W201.
`demo`, `lab frr` and `lab ovs` named their causes from a fresh clone of that commit; that of `lab ovs` is a likely one.

`StoredDataTest` passed with the fixture `ca6e27d9.zip`, and with a second one that ca6e27d9's own `FixtureWriter` wrote for this run and that was not kept.
Each has data folders, a backup, a spool, exports and saved evidence. The test now also counts the spool's records, and records the exports into an empty cluster.

## Checks

| Check | Now | Seen |
|---|---|---|
| The simulation's operator | Takes advice only from a machine that booted, froze or got another disk. At most three runs and 1% of a test's seeds may call it | 335 seeds pass |
| Revocations in unequal zones | `UnequalZoneQuorumsTest`, and `RevocationsTest.twoSmallZones*` with servers | Pass |
| `resend_after_cut` | Its senders begin 0.4 s apart | Holds. It was not run on ca6e27d9 |
| `agents_in_faults` | Excuses no violation, since the simulator now [asks again](../bugs/C3600-durable-failed-on-sound-clusters.md). The fresh node must answer, and 20 answers must be compared | No violation, through a cut, a boot, a pause and a kill of all |
| `split`, `split_drained` | New: [L9024](../bugs/L9024-two-contents-for-one-id.md) on real processes, by a snapshot of a running node | Both hold |
| W1320's two seeds in `sim generate` | **Unchanged.** The judge errs on the strict side, and each seed needs its own change to the oracle | |

**One comparison was loosened.** A second model read it against `docs/incidents.md`, and found that it allows no more than that does. `agents_in_faults` found 2 of 14 complete `incidents` lists unlike the fresh node's. In one, `example` was another pair of the same incident.
In the other, `losing` was 0 for 1, 4.5 s after the loss began. The manual allows both. Now any example passes if `why` gives the row's causes for it, and `losing` may be lower only for an incident that began in the window's last 8 s.
The part was not run again with that rule, and `late_spools`, which shares the comparison, was not run.

Five tests in `BackupTest`, `ReadsDuringSweepsTest`, `SweptCopiesTest` and `RetentionTest` failed once at a load average of 130, each on a write that was refused as overloaded or short of replicas. With fewer tests at once, the same code passed them.

## Ten answers graded wrong at full load

With the simulator on six machines and up to 60 s behind, ten answers about one pair were complete and `unexplained`, where the truth was a deny.
The deny is recorded at second 38.544, and all ten windows end before it. But the switch's counts have 19 of its drops in second 37.

`Sender.carry` takes a train from another host through the tables of the present, and counts it in the second in which it was sent. One that waits over half a second is so dropped before its deny exists.
No network gives those records, and `unexplained` is what they say. This comes from reading, and was not reproduced.
