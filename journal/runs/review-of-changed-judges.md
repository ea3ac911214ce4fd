# Review of the judges and tests that changed between ca6e27d9 and 0b8f9edc

A model that wrote none of the changes read them. It ran only the probe below: every other verdict is by reading. Diagnosis's own tests were reviewed apart.

No change lets a wrong cause or verdict pass, as far as reading shows. Two judges now pass wrong shares and windows, and the seeded simulation and two tests are weaker than they need be.

## The judges

| Change | Verdict | What could now pass |
|---|---|---|
| `Scorer`, W9025 | **Weaker than the bug needs** | A share far from the truth, if it has `share_bounds`. Also the count of only the last second of a long, steady loss |
| `Tally` and `Windows`, W9029 | **Weaker than the bug needs** | An answer that cuts the end of any given window to a whole second, while a loss goes on |
| `RepeatedRefusals`, W9026 | A corrected truth. It accepts more, on purpose | An answer that omits a line which only reordered the writes to a full table |
| `Transients`, W9039 | As strict | Nothing. One right answer replaces another |
| `Transients`, W9043 | Stricter | Nothing. `no_fault` is no longer right there |
| `Walk`, `Timeline`, `PairTruth`, `ListJudge` | As strict | Nothing. They learn of second switches, cables and protocols |

### The probe

It plays the story of `VirtualRunTest.aShareThatLateCounts*` with seed 1 for 30 s, with a harmless `qos` line at second 28. Half of the packets are lost from second 5.
The product's answer at second 30 is spoiled in one field, and scored by each judge. The product's own shares are 0.48 to 0.49.

| Scored right | Packets a second | ca6e27d9 | 0b8f9edc | Tightened |
|---|--:|--:|--:|--:|
| The largest share, with bounds from 0 | 20,000 | 0.54 | 0.66 | 0.54 |
| | 2,000 | 0.60 | 0.98 | 0.60 |
| | 500 | 0.69 | 0.99 | 0.69 |
| Shares with no bounds, each the exact count of some stretch | 20,000 | 0.46 to 0.52 | 0.39 to 0.52 | 0.46 to 0.52 |
| | 2,000 | 0.40 to 0.52 | 0.35 to 0.52 | 0.40 to 0.52 |
| | 500 | 0.36 to 0.56 | 0.36 to 0.76 | 0.36 to 0.56 |

| Asked about seconds 10 to 20.9 | ca6e27d9 | 0b8f9edc | Tightened |
|---|---|---|---|
| The right cause, with a window that ends at 20 | Wrong | Excused | Wrong |

### W9025

The old scorer was wrong: a true count of a short stretch must pass. But "an answer must still equal that count" is untrue of an answer with `share_bounds`, which need only contain it.
The scorer takes any count that fits, so the shortest sets the tolerance. A stretch may begin at any change of the scenario, even an unrelated one, so in a busy run a count of one second is nearly always on offer.

**Tighten:** use the count's own deviation only if the share equals the count, and the stretch begins at a step of the truth's causes or at the window's start. Keep the old limit for all else.
That is the last column above. The new test's seeds, 36 and 23, are still right with it.

### W9029

The manual allows the cut only "if that second **alone** shows loss". The judge asks only that the second lost some packet, which is true of every second of an outage, and of background loss.
It does not ask that the run was behind. An excused answer passes `right_answers`, and nothing limits their number. The cause must still be true of both windows, and the cut is under a second.

The 14 answers that led to the change were not kept, so the excuse rests on a reconstruction.

**Tighten:** excuse only `no_fault`, which is the traced case. That is the last column above. A healthy pair with background loss would still be excused: to end that, also demand that the question's change was made after the window's end.

### W9026, W9039 and W9043

`RepeatedRefusals` compares just what `FullTable.needsRoom` reads, and only for a refusal that really happened, in a table that stays full. Later installs are refused too, as in `FullTable`, where the route is then absent.
One case differs: `FullTable` admits a `throw` route, and `RepeatedRefusals` would refuse one under the same key. No seed is known to have that.
No test shows the other side, that a line which does decide the refusal must still be named. Add one.

Both changes to `Transients` follow [the definition](../../docs/diagnosis.md#transients), and neither adds a reading. `tookOtherCode` does not ask whether the deploy was a cause.
If a sound deploy ever ends a failure's leak, the judge would want a fault where the manual says transient.

## The simulation's operator, C9040

**Weaker, and rightly so in the traced case.** The wait is needed: the survivors cannot tell seed 17 from `OldDiskTest.soDoesADiskWhoseMachineHasBooted`, where ending it loses an acknowledged record.
The released manual has the wait. Seeds, the 30 s for recovery and the checks of the records are unchanged.

But the product's own advice is all that calls the operator. The simulation does not check that the advising machine really booted or froze, and `SimulationTest` only prints how many runs needed an operator. So these now pass:

- A node that takes a plain crash for a boot, and holds up a dead node's replacement for good.
- Any other stall that a drain ends, in a run in which some node gives that advice.

"Any other stall still fails", in the bug's entry, says too much.

**Tighten:** take advice only from a machine that the simulation itself has booted, frozen, or given another disk. Fail if more than a few in a hundred runs call the operator: the measured rate is 0.5%.
P39 in checks/promise-check/PROMISES.md should name the exception, as docs/operations.md does.

## Other tests

| Test | Verdict | Why, or what could now pass |
|---|---|---|
| `GuessedEndTest` to `NamedEndTest` | As strict for what is left | Nothing guesses an end any more, so the cases of remembering a loss have no subject. K1's expected failure now must pass. The stories with one empty and one copied disk, and with a cut link, were dropped and could have been ported |
| `LostDisksTest`, `TwoLostDisksTest` | As strict | The line is still refused, now as a hole. The deleted step demanded a refusal that is now needless |
| `OldDiskTest` | As strict | The wait after a crash goes with the guess. The one after a boot stays. A peer without clocks now must be down, and catch up later. L30 and L1100 are still expected to fail, under other labels |
| `SuspendedAgentTest` | Weaker, as the product now is | A forward step of all wall clocks had to leave no gap, and now leaves one. That is the price of K12. The gap is bounded, and a step of one clock, or of all backwards, still must leave none. A small forward step of all is held only by the 5 s case |
| `RecordingTest`, `ProgressLineTest`, `BackupTest`, `ResentFeedTest` | As strict, or stricter | A seq that falls short is now refused. The lines name the cluster's true end, so only the rule under test refuses them |
| `WrongMapTest` | Stricter | L23 must pass, and three stories are new |
| `ReturnAfterFreeingTest`, `SweptCopiesTest` | Stricter | Every id is checked on every node, and other content is refused. That a late record is taken is a changed behaviour |
| `FreeingTest`, `SpentStreamsTest`, and the cases of freeing or older nodes in `LoneNodeTest`, `RecoveryTest`, `CitationsDuringSweepsTest`, `BulkAfterSweepsTest`, `SweepFaultsTest` | Deleted with their subject | Nothing in them. But no test now bounds the streams of a device that keeps restarting, which is C05 |
| `QuorumsTest`, and `UnequalZonesTest`'s wait for `BY_SHARDS` | **Weaker** | Its first case went with the older releases. Its second held a rule that stays: in zones of a, b, and x with y and z, a and b are a quorum and know every revocation. `MajorityTest` still holds that they start, but no test of `Revocations` has zones, so counting nodes there would pass. Restate it on `Revocations`, and test that any two quorums of `Placement` meet |
| `GrpcAgentTest` to `AgentOverSocketsTest`, `PeerLinksTest` | As strict | Only the fake servers changed. `NodeTest` and `GateTest` still use the gRPC service |
| `FlatBatchesTest` | As strict | Only a backup's `Page` reads `absent`, and a new field still fails the test |
| `BridgeTest` | Stricter | It demands the removal at once, and then the same keys with exactly the withdrawal as their cause |
| The tests of FPM | As strict for listings | The cases with listings keep their assertions, and `AdapterCommandsTest` demands the closed port. Routes of other tables are in `FabricTest`. `FeedsTest` lost its check that a route is never absent while its next hops change, which was about FPM's messages |
| The install check's alerts | Stricter | One alert must fire, with the line that `why` names. Any alert of another name still fails |
| `resend_after_pause`, C9003 | As strict | The same trigger, numbers and stay |
| `resend_after_cut`, C9004 | **Weaker in timing** | The finder's four senders began 0.4 s apart, so that requests of different ages were waiting when the cut ended. Here they begin together, and may miss the moment. Start them 0.4 s apart, in place of the sleep of 1.6 s |
| `twin_upgrade` | Weaker, and covered elsewhere | P158 starts 1c5b57d on the upgraded folder, as "the last release with another format". Since `store 7` that is ca6e27d9. `RollingUpgradeTest` does check it |
| `JudgeTest`, W1321 | Restated | It demands the exact count of seconds 6 to 11, where it expected a failure for the whole. docs/traffic.md allows one stretch |

Neither bug's entry says that the restated C9003 or C9004 was seen to fail on ca6e27d9. Until then, they are not shown to catch those bugs.

P159 says that JSON writers of ca6e27d9 work with today's nodes. One that sends a progress line alone, with no `after_seq`, is now refused. The checks' own writers were given the field, so none of them shows this.
