# Review of the tests and judges that were changed (K35 to K42)

A model that wrote none of them read the changes and the code at 283317c4. It ran nothing, so a check that is put back may fail. Lines are those of that commit.

Another model, which wrote none of them either, read them again after 183c517. The table has its findings. The sections on K35 to K42 are the first review.

| Id | Still weaker than this review asks? |
|---|---|
| K35 | Yes. `last_end` still takes `first`, and `fair` has the further steps. Both wait for K13 |
| K36 | No. The old cases are back, and the two that fail are the open bug K36 |
| K37 | No. `PaceTest` asserts the bytes, and has fewer peers |
| K38 | Yes. `Scorer` is unchanged: any of four factors passes, and so does an observed share within 0.02 of the scenario's |
| K39 | Yes, in both points. `overtaken` passes under both verdicts, and `lastChanges` keeps every later change. The second hides a wrong share, which is now an expected failure of W1321 in `JudgeTest` |
| K40 | Yes, in both points. No trigger is demanded where it is an undoing or one of several changes, and `Scorer.wrongCauses` lets an undoing stand for its cause |
| K41, K42 | No, by the first review |

## K35

In checks/promise-check:

- **`phase_overlaps.py`, `last_end` and `judge_why`.** `last_end` depends on the window's start, and a loss from before the window may have the `began` of any of its headers or flows. P123 says "wherever the window begins". Drop `first` from `last_end`, and the further `fair` steps, when K13 is fixed.

Times by class (P123), `total_share` (P124) and `restated` (P23) follow the promises. The 18 rounds of 8 were stopped for time and never judged, and 14 of 4 still make each fault twice.

## K36

In `OverloadTest.java`, put back the cases from before d26dfe86, and keep today's beside them.

| Lines | Put back | Why |
|---|---|---|
| 143 | `c.slowBy(3 * MILLISECOND, 20 * MILLISECOND)` | The delay for each KiB fell to a quarter, with no more load. One slow node is within P30 and P97 |
| 162, 163, 169 | `packetsATurn = 300`, `c.slowBy(100, 4 * MILLISECOND)`, `isLessThan(SECOND)` | The commit doubled the limit without showing that it was wrong |
| 73, 74, 85 | 300 packets, and `4 * MILLISECOND`, negated at 85 | The product of the two is the same, but windows are in bytes, so a slower machine is another case |
| 128, 129, 133 | 300 packets, and `20 * MILLISECOND`, negated at 133 | The same |

Line 183 copied the 2 s. C71 measured a median of 0.95 s and a worst of 1.4, so `SECOND` will probably fail there, and would be an open bug.
The 3 s after the death were never measured. A slow node and a death are two faults, so P29 does not demand it.

## K37

No promise gives a rate, and P103 is about the time after an overload. There the test is now stricter: over 100 MB/s. The 25 to 30 need not return.

**`PaceTest.java`, 30.** d26dfe86 went on from `isBetween(1L, 3L)` to `isZero()`, in whole megabytes. That passes if packets are not copied at all. Assert in bytes that `bytesASecond()` is at least `64 << 10`, as docs/replication.md says.

The test also assumes four peers. With the two of a three-node cluster, a delayed node copies state at 0.6 of what devices write, and so falls further behind while the delay lasts.

## K38

Leaving out an interval that is late or beside a change (802a823d) is sound: the count is still exact, and the slack is bounded. f1024a66 is too wide.

- **`Scorer.java`, 246.** Any of the factors 2, 1.5, 2/3 and 0.5 passes, within line 232's sampling error. Work out the one that the scenario's ports give.
- **The same, 228.** An observed share within 0.02 of the scenario's is never held to the count. That is older, but P125 demands `isCounted` for each observed partial share.

## K39

- **The generator's `Transients.java`, `overtaken`.** A leak that began with its failure, and that another change ended first, still passes under both verdicts. That is older than W293.
- **T22: `SpellCheck.java`, 258 to 269.** The new beginning is right, but the old one still passes. docs/answers.md counts since the tables last changed this loss. Keep the earliest of `changes`, and a later one only if the leak that came or went then belongs to the answer's own outages.

W230 mended the oracle, and allows nothing more. The allowances for 61000435 and 61000521 follow docs/diagnosis.md, though the first must change with K13. That for 55100035 still demands one figure.

## K40

- **`PairTruth.trigger`.** P53 says "exactly". A trigger is not demanded where it is an undoing, or where several changes take effect at once.
- **`Scorer.wrongCauses`.** It lets a cause's undoing stand for the cause if the loss outlasts it. P129 says that a repair is never a cause.

`straysThatVaryBlameNoRemoval` may stay. Its count peaks 2 s after the permit goes, which a client of that port could have caused, and it still demands the exact causes and `missing`.

## K41

| Test | Why it may stay |
|---|---|
| `ReroutingTest` | The app declares no rules, so P130 allows an incomplete answer. Both causes and the exact `missing` are demanded. A twin with rules that demands `complete` would be worth adding |
| `SweptCopiesTest` | An edit within the skew is ambiguous with no sweep too. `MarkerTest.anEditThatFollowsACitationByKeyWithinTheClocksSkewIsKept` has that case |
| `AllowListEditsTest` | The case of 1 s is kept, as `whichOneSecondOfTrafficDoesNotShow`, with the exact cause and `missing` |
| `CountsTest` | 600 of 1,000 packets were counted as dropped, so P125 demands 0.6 |

## K42

`RandomFiltersTest.java`, 55 to 59, runs each of the nine seeds by itself, and none is expected to fail.

## Tests that changed between 8d13d32 and 183c517

| Test | Finding | The old case now |
|---|---|---|
| `InventoryChangesTest.alsoIfItWasTheOutsidesBefore` | The old one was wrong. docs/diagnosis.md of 8d13d32 says that a rack which is unlisted but attached is traced, and the test demanded that this time be cut off | `butNotIfItStayedAttachedWhileUnlistedFromBeforeTheWindow` has its history, and demands the whole window |
| `LongWindowsTest` | The old one was wrong. Run alone, its first case allocates 74.9 MB against 4.4, or 17 times as much, with a limit of 15. Repeated, it takes 35.5 MB. So it passed only after other tests had loaded the classes | Not put back. The limit and sizes are the same |
| K4's case in `SweepFaultsTest` | It still fails. `MissedSweepTest` covers only the time after a peer's first reply | `norDoesOneThatHasRestartedAndHeardNoPeer`, expected to fail |
| Four tests of `AllowListEditsTest` and `MixedFiltersTest` | The old ones were wrong: each demanded a complete answer that its records do not decide. With the same counts and tables, other recorded packets give other causes, or a loss that goes on | Each history is there without packets, and must give the old causes and exactly one `unrecorded` switch. Beside it is the twin with the other packets |
| C1133's script | Its replacement booted two nodes and had one device | `RestoredAndBootedTest.soAreTheDevicesThatItAddsAfterOneBootBesideADeadNode` has the script's faults and twelve devices. It checks the gaps' beginnings, and asks for no list. The script itself was run once more on real processes, and passed |

The four without packets, and their twins, are `whichCountsAloneDoNotShowSinceOtherClientsMayHaveGivenUp` with `theSameCountsFitALossThatGoesOn`; `itsCountsAlsoFitAnotherPortWhoseClientsGaveUp`;
`itsCountsAlsoFitThePortThatStaysShut`; and port 23 of `countsAloneDoNotTellWhetherItDoes` with `itIsOneIfTheQuarantinedHostAloneUsesItsPort`.

## The judge's change after 183c517

`SpellCheck.areAlike` (T1415) is sound. Its keys are the same, and two shares must agree to 1e-9 where they had to round alike at 1e-6. With the old judge, seed 27040110 fails on "0 of 0", though its loss had not changed for a whole second.
It accepts more only where a rounding error had hidden a beginning. There the later beginning passes as well, which is K39's weakness.
