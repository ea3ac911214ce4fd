# What an undo depends on

## The problem

About one generated incident in forty still got a complete, wrong answer: 6 of 242 unused seeds at 8018822. Five of the six, and most of
[the known ones](../bugs/replay-guesses.md), rested on a write that was never made, or on a full table. Doubts came from four classes with their own idea of what was on its way,
seven of them cases added for one seed each. They gave one flag for the whole answer, so the guessed changes stayed among its causes.

## The design

- `UndoResult` is `Ends`, `Continues` or `Depends`. `UndoResults` repeats each deciding replay by [every other guess](edges-of-an-answer.md#guesses).
- `PendingChanges` is the one set that those guesses draw on.
- What depends goes to `possible`. `Findings` refuses to be built with a possible cause that is confirmed or complete.

| Option | Result |
|---|---|
| Mend each seed | The earlier patch: 21 wrong answers of 4,800, as without it |
| Doubt every full table | The same patch: a third more incomplete answers, and none mended. The faults were ties in the stamps, which no doubt looked at |
| Every entry free between all the values that it was ever due | Not built. It is sound, but needs the rules run to rest from each cut, and replay works from records |
| **Repeat the replay by each kind of guess, and doubt only if the outcome differs** | Chosen. Slots are tried all free and all taken, so a guess on a switch that does not decide costs nothing |
| Keep the likeliest guess in `causes` too | Rejected. The field would have two meanings. The cost is `unknown` where there was a likely cause |

## A hidden change

If the undone change spared an app its reaction to a later one, the app's statement covers nothing. The reaction may come at any time, so strictly no
such answer is ever complete. I considered capping the judge's rerun at the statement instead, and did not: it would have excused the very answer that was reported.
The product waits until twice the time that the statement took. The factor is an assumption, and no record supports it.

## What each guess costs

Seeds 61000270 to 61000444, 7,000 answers, 372 incomplete. An answer counts for the first guess that parted in each of its replays, so the rows overlap.

| Guess | Answers | Needed for |
|---|--:|---|
| Order | 162 | Most pinned moments |
| A freed entry | 62 | W181, 61000184 |
| Rerouting | 27 | 61000402 |
| A hidden change | 26 | 55100022 |
| A slot | 14 | 55100077, 61000074, 61000093 |
| A slow rollout | 13 | 84000006, 84000011 |

Of the seven special cases, two became the freed entry and one became rerouting. Three more were switched off on the seven unused seeds where they had fired, and on the moments
that they were written for. No answer turned wrong, so they were deleted. That is thin evidence: each was once needed in about one incident in 900.
One is left, for a port that an app without statements may have shut. `ReplayBasis` keeps the two tests of whether a replay only restores.

## Runs

Each is `sim generate` on seeds that had not been used, run once. The judge checks `trigger` from the second on.

| Seeds | Code | Incidents | Wrong answers | In incidents | Incomplete |
|---|---|--:|--:|--:|--:|
| 61000000 | 8018822 | 242 | 36 | 6 | 6.5% |
| 61000250 | The first design | 16 | 1, the judge's mistake about a trigger | 1 | 0.2% |
| 61000270 | The same | 295 | 32 | 5 | 5.5% |
| 61001000 | With rerouting widened | 51 | 0 | 0 | 6.5% |
| 61002000 | With outages by class | 67 | 0 | 0 | 4.0% |
| 61003000 | Without the special cases | 8 | 0 | 0 | 20% |

The final code has had no run on unused seeds.
Of the five incidents, 61000402 and the trigger of 61000454 (W232) are fixed, 61000435 and 61000521 were the judge not following the docs, and 61000391 is W230.
The random checkers: 300 flow tables and 300 histories had no wrong answer, and 150 mixed programs had one, without rules. Of 250 programs with declared rules one was wrong, as W203.

## Wrong guesses

- **That a change is stated once its origin is.** Each app states its own inputs. Going only by the input's relation then lost 84000006, so both are used.
- **That a late entry may always catch up.** In a replay that delivers, that doubted a plain withdrawal on FRR. It now needs another pending change.
- **That replaying a group's members for each moment is cheap.** It was where most stack samples of a slow run stood. Their recorded changes make the same steps.
- **That a key of an app without rules could be followed back past tuples that came and went.** It mended one seed, and made a long window quadratic.
- **That the judge's reruns take the time.** Diagnosis took 80% of a sweep, and in two slow seeds the repeats for order were half of all CPU.

## Changes to the judge

| Change | Why |
|---|---|
| A complete answer with `possible`, or a change in both lists, is wrong | New |
| `trigger` must be a step that began the loss, or a cause that reached its app after that step | New. The simulator dates a write by its latest step, though an earlier one may arrive last |
| Beside a deny as old as the records, the answer may be about a later outage that is over (61000435) | It always was so by the docs. The deny must be listed as going on |
| A place of loss that came with an outage has the older outage's packets too (55100035) | The definition. The share is still one exact figure |
| A window may start at the next whole second if that second lost packets only before the start (61000521) | The docs. No loss in the window is cut off |
