# The first fixes after 1c5b57d: what was checked, and what was not

The README lists the open bugs, and bugs/ has each one that was fixed or tried. All testers were models that had written none of what they tested.

## Tests of 1c5b57d

| Part | Found | Also run |
|---|---|---|
| The core, against the promises | W900 to W904, W906, C905, C907 | 55 faults on 3 to 6 nodes, at a light load. None of 25,243 acknowledged records was lost. Overload, disks, clocks and time limits were not checked |
| Clients and connectors | N910, N911, C912, N913, W914, W915, N916, N917, W918, N919 | Late and copied spools lost none of 16,809 records. No running agent was cloned |
| The operator's tools | W920, C921, L922, L923, W924, C925, W926, C927, C928 | 2,247 right answers with the index, mixed releases, moves and restores |

## Tests of the fixes

Every batch that was tested had caused new bugs, 20 in all.

| Batch | Caused | Of those, still open | Older bugs found |
|---|---|---|---|
| Sweeps | C965 to C968 | | |
| Index, memory and API | None found. Many were only read | | |
| Counts | C975, C981 | C975 | |
| Loss and inventory | W976 to W978, C979, W980, W982 | | |
| Old disks, credentials and the agent | C985, C988. Most were only read | | L986, C987 |
| Deploys | W1000, W1002 to W1005 | All five | W1001 |
| Exports and resent feeds | C1006 | | W1007 |

**These were [tested later](second-fixes-after-1c5b57d.md):** the adapters and masking; the page; lists and answers across gaps (W752, W753, W757, W900 to W906, W940 to W943, W947);
overlapping faults (W391 to W393); restores (L701, W765, W702, C767); and the second fixes, of W976 to W982, C979, C981, C985, C987, C988, C907, C1006 and W1007.

## What is not shown

- Many new tests were not run without their fix, mostly because they use new classes. For those, the script that first showed the bug is the evidence. Many controls were not run again.
- The scripts of K25 to K27, K30, K31 and K57 have not been run. Their shared code was, on small.yaml. [The on-call runs](oncall-5b7af21.md) show K25 to K27.
- The FRR set-up without FPM ran only on 8.4.4. `lab frr` and CI still use FPM.
- W320 was ended by choosing a meaning of undo, with no change of code. W391 and W393 are now `in_flight`, and not right. L30 lives on as L950 and L986.
- No test shows what is left of W707 (one port or host during silent loss), of C907 (writers that skip the probes), of L30 (a snapshot with every anchor) or of K14 (a smaller set).
- L701's second rule, that no cluster is founded beside `damaged/`, was not built. K35 to K41, K43 to K45, K47 to K51 and K53 to K55 were not looked at. CI runs no script of checks/known-bugs.

## Changed tests

Each changed test was read by a model that had not changed it. It found `MarkerTest`, `AdmissionTest`, `OldDiskTest`, `BackupTest` and `ReplacedTextsTest` weaker, and they were made strict again, with no second review.
`WitnessTest` stays weaker, which is C993. `HeadersInUseTest` and the agent's `OverloadTest` are narrower, and were judged right.

## Failures of CI

- `lab frr` once ended without a word. Another job on the machine had just signalled a process id that it had not checked for minutes, and ids there wrapped every two. That is likely the cause, and not shown.
- `EndlessRulesTest` twice passed its 50 s outside CI, on cores with about ten jobs each. It bounds work by the wall clock, which is the thing to mend.

## Leads

All are by reading, unless said.

- **Secrets.** `Secrets.maskAlone` ignores the file's name and the enclosing block. A file of CR lines with one last LF becomes one line, whose secret sections go unseen. `tag = 12345678` and numeric communities may now be kept.
- **FRR.** The listing drops routes with no carrier or with a TOS. `no` lines remove by key whatever the value, and leave their children. `AdapterLoop.confirm` waits without limit.
- **Access.** `/metrics` is served before revocations are known. The lease of K21 also shuts exports and backups on a last survivor. With zones of 3, 1 and 1 and mixed releases, two quorums need not overlap.
- **Sweeps.** With one link broken, two leaders end each other's terms (seen). One overflowing citation in `CitationMark.resolve` postpones every sweep. A sweep can free the incarnation that closed an earlier gap.
- **Nodes.** One seemed to exit after a pause of 10 s on a heap of 256 MiB (seen once). One on a full disk gave a complete `tuples` for a time that it had called expired (seen once). A body of 16 MiB of newlines had no reply in 20 s (seen).
- **Answers.** A deny of all TCP on the way back vanishes if the reverse pair counted nothing (seen, and new). A rack that is respelled and then moved stays two listings. The index's coverage may be stale just after a late spool.
  `why` over 120 harmless deploys took 44 s, against 20 (one run).
- **Overload.** A flood that grows slowly now waits 6 s before it is refused, where 0.6 s was promised.
- **The agent.** A step of its wall clock should turn a spool's time into a gap.
