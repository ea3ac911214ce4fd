# Doubting a replay by other timings

## The problem

On 900 generated incidents with delays, 54 had a complete, wrong answer (371 of 36,000 answers). Each was read with its records, its
replays and the oracle's reruns. There was no one fault:

| Kind | Example | What was wrong |
|---|---|---|
| A dead member taken for a transient | 70000157, 70000040 | Any removal within 5 s passed as rerouting, a rollback's too. Undoing a harmless permit changed the branch's entries, so it looked like a new branch |
| A bug that was none | 70000661, 70000567 | A slow app stamps two versions of a key alike. No view by time shows the first, so what followed from it "broke the rules", and the app's first deploy was blamed |
| One timing taken for the only one | 70000258, 70000866, 70001334 | Each key was replayed as if it had seen as much as its record allows. A key with no record allows everything |
| A past moment taken to be quiet | 70001983, 70002291 | That nothing is late now was assumed of the earlier moments that a replay looks at |
| The oracle | 70000070, 70000489 | An undo shortens the queues, so other changes came minutes sooner in the rerun, and the undone change passed for a cause |

## Options for timing

| Option | Result |
|---|---|
| Latest view, and the earliest for a few replays that look suspicious | What there was. The truth is often between the two: a link has gone and is not yet back |
| Incomplete whenever two changes are on their way | Not built. Of the 16 wrong incidents found last at that point, 4 had such a pair |
| The whole search again for each cut | Not built. The outcome of each replay is all that a cut can change, once the candidates include those of the late routes' own time |
| **Each replay again, cut on either side of every change that the statements do not cover** | Chosen. About a quarter of a sweep's CPU before the limit of 200 repeats |

Six cases are not cuts, because the record bounds what the real entry had seen and not what it would have. `HeldBack` has them. They were
added one by one from seeds, and a single model of what each entry would have been sent should replace them.

## What it bought

Each row is fresh seeds, run once with the code and the judge of that time. The judge changed between rows, so they are not one series.

| Seeds | Incidents | With a wrong answer | Complete afterwards |
|---|--:|--:|--:|
| 70000000 | 900 | 54 | 97.1% |
| 70000900 | 900 | 57 | 96.2% |
| 70001800 | 600 | 34 | 96.1% |
| 70002400 | 500 | 14 | 94.1% |
| 70004500 | 800 | 10 | 94.3% |
| 70005300, and 200 without statements | 900 | 9 | 94.0% |

[Accuracy](../../docs/accuracy.md#results) has the present figures, by a stricter judge than the last three rows had. Fixing the 54 removed only a third of
the next 57: the tail is long, and several new wrong answers came from an earlier fix.

## The oracle, and its review

`Rescheduled` gives each write of a rerun the time at which it really came, and puts back the writes that a change and its repair cancel only in the rerun.
That replaced rules on whether a leak "had come". More allowances followed, each after a miss, and an independent review then spoiled 904 right answers and compared the judges:

| Spoiled by | Caught before | Caught with all the allowances |
|---|--:|--:|
| Dropping a cause | 370 of 413 | 347 |
| A share of 0.01 | 110 of 110 | 101 |
| An extra cause, `no_fault`, or an earlier moment | the same | the same |

It kept the timetable, and found that one allowance hid a real fault of diagnosis (70000033). So these were taken back:

- excusing a cause that ends the loss only beside a repair;
- leaving doubtful leaks out of the least share;
- letting supposed timings (`EARLY`, `LATE`) make a cause optional. An answer that needs one is now counted apart, and is wrong if it is confirmed.

The review was not repeated afterwards. It also found that the judge accepts a cause's repair as an extra cause once that has reached every switch, which is still so.

## Wrong guesses

- **That a statement covers an app's own tuples up to its stamp.** The app may have gone on to later inputs while it holds an earlier one back, so every cut saw too much.
- **That the nearest view is the true one.** Several explain one late key. What comes from another device, and then the newest, is the first to doubt.
- **That a record's first cause is its trigger.** A rolled-back rule fires on the inventory, and the key seemed not to have seen that.
- **That a member which another fault overtakes shares that fault's fate.** It blamed failures that rerouting dealt with in time. The member's own later records decide.
- **That any interruption of rerouting leaves the causes open.** It gave about a quarter of all `in_flight` answers, nearly all needlessly, and was removed.
- **That undoing a switch's death revives it.** Once it is back it has tables of its own, bugs included.

## What is left

The oracle joins a dead member's loss and a pinned route's into one leak, so a pin that comes later turns an earlier transient into a fault (70006476, 70006637).
Splitting them would settle several of the known misses. The others are in [accuracy](../../docs/accuracy.md#results).

## The run before the fixes

`sim generate --count 300 --seed 70000000`, on a draft of commit 22d5a76, gave 112 wrong answers of 12,000, in 13 incidents. Afterwards 96.4% were complete (96.7% with no delay), and live 94.3%.
The differential led to a true cause in 268 of 273 incidents, and 129 answers were right by another reading. At f1cb109 none of those 13 seeds gives a wrong answer.

The wrong answers were complete, and 108 of the 112 are wrong in their causes. None was wrong because it called a fault `no_fault`.

| What is wrong | Seeds | Kinds | Answers |
|---|---|---|--:|
| A dead next hop is blamed on one change too many | 70000040, 70000070, 70000079, 70000157, 70000187, 70000247 | `keeps_dead_member`, `mutation`, `healthy` | 81 |
| Just after overlapping failures, a cause or a place is left out | 70000038, 70000152, 70000283 | `widens_match`, `switch_down`, `repaired` | 11 |
| One of two changes that would each end the loss is left out | 70000033, 70000258 | `table_full`, `no_traffic` | 10 |
| A missing route is blamed on too many changes | 70000069 | `replays_removed_line` | 8 |
| A change is taken for the repair | 70000254 | `flapping` | 2 |
