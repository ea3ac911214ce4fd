# T33: a stale share, and a joint cause that a revert hid

**Found by** 90 timed incidents from seed 1000000001000, at 8 moments each. Two had wrong answers, and were filed untraced as one bug of racks with two switches.
They are two bugs, both the product's, and neither comes from a second switch. No judge was changed.

## 1000000001065 at 30.310626: the share was wrong, and not `at`

Its racks have one switch. A pinned route loops, `agg-1-2` dies at 24.345, and the link from `spine-0-0` to `agg-1-0` fails at 28.53.

**Wrong guess.** That `why` left `spine-0-0` out of `at`, as the judge said. Of several readings that fail on the loss, the judge prints the first.
Another reading allows that `at`, and failed on the share.

| Code | Share | Ruling |
|---|--:|---|
| 0250e296 | 0.523, as before the link failed | wrong |
| 0250e296, with only that field replaced | 0.870 | right |
| 0b8f9edc | 0.870, with the same causes and `at` | right |

So an earlier fix had mended it; which one was not looked for. The test asked both seeds in one assertion, so its expected failure hid that.

**Left as it is.** The answer names the link's failure as a cause, and lists the loss at `spine-0-0` under `transients`. Its text dates "this much" from 24.345, though the share is that after 28.53.

## 1000000001068 at 24.9205: a revert ran ahead of a rollout

| Second | What happens |
|--:|---|
| 17.605 | An edit announces rack 9 at another switch, and the loss begins |
| 17.892 | A shutdown gives rack 9 a group of its own. Its rollout takes 29 s, members before routes |
| 24.92 | The edit is reverted. That rewrites the route at once, to the new group |
| 45.087 | The group's members reach `tor-8` |

`why` confirmed the shutdown alone. Undoing it does end the loss. But a rerun without the edit loses nothing either, since the route then waits for its members.

**Cause.** The candidates were the shutdown and the revert. The route cites the shutdown, so every replay took the shutdown to have reached it, though only the revert had brought it.
No record says when the route would have come otherwise, and a complete answer must not rest on that.

| Option | Verdict |
|---|---|
| Name both as joint causes | No. A rollout that writes routes first leaves the same records, and there the edit is no cause |
| Only withhold `confirmed` | No. It would not name the edit, and the shutdown's undo is not what is in doubt |
| **One more guess** | Chosen. The answer is `in_flight`, with the shutdown as its cause and the edit as `possible` |

**Fix.** `HurriedEntries`. It applies where one undo ends the loss, a late entry waits for that cause, and a revert wrote an entry of the failing branch.
Entries that differ from what they were before the edit only by that cause are put back. If the packets then arrive, the edit is `possible`.

**What failed.** Putting back one entry at a time. The rack's other switch still lost its half, so the guess now goes on through every failing branch.

**Limits.** The guess is not made for a set of undos, for the end of a failure, or for a line that came back by way of a third text. No wrong answer of those kinds is known.

**Test.** `HardMomentsTest.overlappingChangesOnRacksWithTwoSwitchesAreAllNamed`.
