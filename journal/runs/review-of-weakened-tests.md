# Review of the tests and judges that were changed (K35 to K42)

A model that wrote none of them read the changes and the code at 283317c4. It ran nothing, so a check that is put back may fail. Lines are those of that commit.

| Id | Weaker than the promises demand? |
|---|---|
| K35 | Only for K13's rule |
| K36 | Yes for the slow node. The 2 s limit breaks no promise, but does break the rule against changing a fault test |
| K37 | Yes, in one assertion |
| K38 | Yes, in `Scorer` |
| K39 | Slightly: T22, and an overtaken transient |
| K40 | Slightly: some triggers, and the repair in `Scorer` |
| K41 | No |
| K42 | No longer |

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
