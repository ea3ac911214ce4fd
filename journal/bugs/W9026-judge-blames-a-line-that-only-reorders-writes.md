# W9026: the judge wanted a line that only reorders the writes to a full table

**Found by** a model running unused seeds: `sim generate --seed 27070019` had 12 wrong answers, each said to omit a cause.

**The judge was wrong.** The omitted "cause" is the announcement of the *source* rack, 77 s before the loss. No route or member on the way to the destination depends on it.
Two links fail. At 42.189 tor-4, whose table is full, is told to move its route from the group `pod-1` to `tor-3`. The dead member leaves `pod-1` only at 48.605,
so the next hops differ, and the route is refused. Without the announcement the apps have less to write, and the rerun's table took the route.
`Rescheduled` moves a rerun's writes back to their real times, since shorter queues say nothing about causes. But it kept the verdict that the full table had given at the rerun's own pace.
docs/answers.md defines an undo so that every write "that was really made, and is still made, comes when it did".

**The fix.** `RepeatedRefusals`: on the real timetable, a switch that is asked for the same route by the same step, has the same next hops before and after, and stays full, refuses it again.
The rerun at its own pace is still one of the readings, so the line goes from "must be named" to "may be named", like every other effect of pace. The true causes must still be named.

**Other options.** Replaying the whole of `FullTable` on the new timetable needs the requests that a table refused silently, which reruns do not keep. Comparing with a network without delays says nothing, as that refuses no route. Neither was built.

**A wrong guess.** This was listed with W9042 as one bug. They share only the symptom.

**Tests.** `OracleTest.aLineThatOnlyReordersTheWritesToAFullTableIsNoCause`, and the seed in `HardMomentsTest`. [The survey](W9041-undo-confirmed-by-another-timing.md#the-survey) covers this change too.
