# W9041: an undo is confirmed that works only by another timing

**Found by** a model running unused seeds. 64700076 had 4 wrong answers, and 64700171 had 3. The product was wrong in both, for different reasons.

## 64700076: a repair was taken for rerouting

A rack is withdrawn, and one of its links fails just after. Undoing the withdrawal uncovers a dead member, which really stayed for 6 s.
`HiddenTransients` excused it, because within 5 s a new route came that had the failure among its ancestors. That was the rack's announcement returning:
the very route that the replay had restored, over the same dead member.

**The fix.** A new route that forwards like the one that the replayed branch takes is no rerouting. Changes to recorded entries already had this check.
The four answers are now `in_flight`, with the causes in `possible`. The seed's other 36 are as before.

## 64700171: a shutdown that had nothing to write

A link fails, and 0.2 s later a line shuts it down, with a rollout of 32 s. The answer confirmed that both must be undone. Until the rollout reaches the link, repairing it is enough.
The shutdown writes nothing, so its app states it at once. We played the incident with and without the rollout: `Twins.recordAlike` finds the same records, and the oracle gives
`[[c8]]` for one and `[[c1, c7], [c2, c8]]` for the other. No complete answer is right for both, so it must not be confirmed.

| Option | Result |
|---|---|
| Extend the guess for hidden changes to replays that fail | Not built. It lasts twice the statements' time, about 1 s here, and two of the three moments are later |
| Incomplete for the line's first 5 s | Not built. Nothing bounds a rollout |
| Confirm no set with a line that wrote nothing where it is needed | No answer of the survey changed. Six cases of `CauseSearchTest` and `KeepRuleTest` failed: they want lines that repeat one another confirmed |
| **The same, only where an earlier failure is in the set** | Chosen: `UnwrittenLines`. Those cases pass |

The three answers are now complete, not confirmed, and counted with the twins.

**What is left.** A line that only another line hides is taken to have been rolled out once its app has stated it. The same argument applies there, and no seed has shown it.
A shutdown of a failed link stays unconfirmed however old it is.

**Tests.** Both seeds are in `HardMomentsTest`.

## The survey

`sim generate --seed 61800000 --count 120`, before and after the changes for W9026, W9027, W9039 and W9041 to W9043 together, with the third option above:

| Of 4,800 answers | Before | After |
|---|--:|--:|
| Wrong | 0 | 0 |
| Incomplete, the same ones | 306 | 306 |
| Not confirmed | 0 | 0 |
| Right only by another reading | 57 | 32 |

## Withholding `confirmed`

This was considered again, and not built. What is guessed is whether the undo would have ended the loss at that very moment, or whether every member of a set is needed yet. `confirmed` promises that undoing the causes ends the loss, and an undo that is made takes effect after both.
Withholding it would do so for every answer with a repeated line or a hidden flap, however old. The law that [confirmed means that it works](../decisions/laws-of-why.md) records the undo and sends the packets again, and has found no such case. Its apps all make statements. The assumption stays in the manual.
