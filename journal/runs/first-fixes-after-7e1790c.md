# The first fixes after 7e1790c

Patches for most known bugs of 0.2.0 existed, unreviewed. All were put together first, so that every fixer began from one tree and the testers met the patched code. Thirteen tests had failed on that tree with the simulator's patches, and six did without them.
Three models then tested the whole, and five more tried to break the fixes: [their accounts](testers-after-7e1790c.md). Each bug has [its file](../bugs/README.md).

## What stands

| Kind | Fixed | Open |
|---|---|---|
| Lost data, credentials | L6407, L6450, L6451, L6720 to L6722, L6733, L7060, L7100, L7150, L7151, L7241, L7601, L7602, S6403, S6763, K21, K6883, and L9024 but for what needs L30's three faults | L30, L1100. C3600 did not show in 5,265 reads, and was not tried at half load |
| `why` | Those from 6100 to 6999 but W6610, which is now only incomplete; W1518, W2200, W5101, W5102, W9010, C9018, K6882; W6840 to W6843 | W7402, W7052, N70, N7050 in part, N9023, N1300, K4, K14 (its fix was undone). W9041 and W9027 have no known failing case, and so no test |
| Lists, alerts, the page | All from 6100 to 6999 but C6641; W9038 | W7000 over 512 prefixes, W7007, W7270, W7274, C6641, K6885. Sampling is not deleted (W414) |
| `check` | All from 6100 to 6999, W2400, W2401, N7210 to N7214, N7700 to N7704 | N6687 to N6690. Of edits to known lines 77% are decided, where the aim is 80% |
| Limits | C6300 to C6302, C6352, C6408, C6500, C6760 to C6762, C7600, K6887, and the writers' | C05, C9005, C9006, and those of questions under load, which the README lists |

The README and docs/known-issues.md list all that have a failing test. These have none: K6888, C4400 and C5401, which nobody tried to show; K6889, which is a rate; and the real cases G11, G20, G24 and G25, which fail as at 7e1790c.
The scripts of C6641, K6885 and K6884 have not been run, since they need an idle machine. Of the other scripts about load only C6802's was. C9005's passed once, in 35 s of its 50, with nothing mended.

## What the fixes caused

The testers found over 50 bugs, and the fixes had made 23 of them. So a patch that passes its script is no evidence of much. The worst were Python's losses in a signal handler (L7150, L7151), and wrong answers from believing a switch's counts beside probes (W7185, W7180).
Three are kept, with upgrade steps: [C7154, C7156](../bugs/C7154-an-idle-switch-of-an-old-program-does-not-count.md) and [C7181](../bugs/C7181-old-commands-cannot-read-a-found-line.md). The others are fixed.

**No tester has met** the laws' changes to `why` and its rewritten way back, N7210 to N7214, W7215, W7217, or the last fixes: W7158, W7180 to W7187, W7271, W7276, N7272, L7241, C7240, C7242 and C7901. They come first next time.
The rewritten way back and the waits for late data broke `lab frr`, which no unit test noticed.

## Changed tests and judges

The testers' accounts judge each change that they saw. Three judges were eased and then tightened: `SpellCheck`, `FilterJudge`, and the lists' rule for twins. Six classes now call `countFrom`, as the upgrade step asks.
One more model read the rest, and found that **the last two, and the check of random edits on FRR, are still less strict than they should be**: see [its table](testers-after-7e1790c.md#second-reading-of-the-last-changed-tests). It read the tightened judges; `CauseSearchTest.aRemovalIsFoundBehindALaterLineWithItsKey` (W7187); `FabricTest`'s `found`; `BackupTest`'s restart case (C7242); three cases of `OriginsTest`, which now ask once the 5 s of start-up are over, since the way back is `in_flight` until then; the later changes to `WayBackTest`, `FeedsTest`, `UnheardSwitchesTest` and `LateJointCauseTest`, and 21 pins of the way back; and how the random edits of FRR count a confirmed answer with no line to undo.
Not every new test was run without its fix. There, the evidence is a script that failed before.

## What it cost

Half of oncall.yaml on an idle 32-core AMD EPYC, 7e1790c and 9aec3090 alternately. That commit has the reviewed patches, and not the later fixes, of which the way back adds work to every healthy answer.

| | 7e1790c | 9aec3090 |
|---|---|---|
| Holds, with all 21,708 answers right | 3 of 3 | 3 of 3 |
| Wait, p50, ms | 20.1, 18.9, 19.3 | 19.8, 19.3, 19.3 |
| Wait, p99, ms | 130, 153, 166 | 392, 130, 246 |
| Longest wait, ms | 730, 920, 637 | 1,468, 454, 1,193 |
| Acknowledgement, p99, ms | 443, 230, 242 | 318, 271, 346 |
| Recorders' cores | 12.0, 11.5, 11.5 | 11.6, 11.4, 11.4 |

The median is unchanged. The p99 was worse in two runs of three, and that was not traced. The slowest reply of every run came in the storm at 118 to 119 s.

The last code, 880a888, then ran on the machine of the work, with nothing else running. These three runs came in this order:

| | 880a888 | 7e1790c | 880a888 |
|---|---|---|---|
| Holds | **No** | **No** | Yes |
| Wrong, incomplete, excused | 0, 10, 99 | 0, 0, 119 | 0, 0, 0 |
| Wait, p50 and p99, ms | 13.7, 196 | 15.9, 599 | 15.1, 476 |
| Acknowledgement, p99, ms | 2,312 | 2,689 | 281 |

In the first, acknowledgements stalled for 3.5 s near second 60, with no fault and idle cores. The disk was sampled only in the other two. Its mean write took 22 to 24 ms during 7e1790c's stall, against a median of 0.4 ms, and at most 5.4 ms in the run that held.
So the disk is the likely cause of the first stall too, which is not proved. The ten incomplete answers that were not excused [lacked the inventory in that stall](../bugs/C8350-way-back-did-not-end-the-window-sooner.md).

`incidents` was not polled in these runs. Its rebuilding of the survey for crossed records was not measured at this load. Instead, a fabric of over 512 prefixes no longer rebuilds for them, and says `too_large`.

## What went wrong in the work

- Eight models shared 20 cores, at load averages of 100 to 280. So no wait was judged, and the runs on unused seeds are small: 40 of `sim generate`, with none wrong and 3.9% incomplete. `checks/seeds/compare.py` did not finish.
- CI takes over half an hour on 12 cores, and no early run passed. One hung on [a reused process id](../bugs/T7900-the-upgrade-test-waited-for-a-reused-process-id.md).
- Two fixers mended N7053 at once, and one did not see the testers' finds for 35 minutes.
- The promises that the shorter manual had dropped from promises.md are back. Those that it dropped from other pages, such as P80, P99 and P103, are back only in part. The two promise checks are still two.
