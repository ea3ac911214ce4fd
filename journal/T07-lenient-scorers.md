# Scorers passed wrong answers

**Found by** a model reviewing release 0.1.0.

**How it showed.** `Scorer` took any `began`, any `ended` and any share under 1. One overloaded second excused every device. `Judge` passed a window that
was pulled back, and a false `confirmed`. Drafts that the product failed were dropped. Nothing was asked near the floor of retention. The quick promise
check emptied no disk and timed nothing.

**Cause.** Each check was written to pass the answers of its day.

**Fix, in part.** Shares are held to their sampling error, and a caused loss must begin and end while some change is on its way, or in a gap. An outage
excuses only its own devices' answers, at its own time. `Judge` holds an answer to the truth of its stated window, and only the oracle drops a draft.
Questions go to within 5 s of the floor.

**Still open.** An excused incomplete answer may name further devices, and any cause. The quick promise check has no emptied disk and no `available`.
Seeds that await an operator are checked for loss only outside the disputed shards. A stricter excuse was not tried in live runs, where it needs many
runs to show that it is steady.

**Tests.** `TallyTest.aLossBeginsAndEndsWhileAChangeIsOnItsWay`, `ScorerTest`, `JudgeTest`. `TallyTest.oneDevicesOutageExcusesNoOther` is expected to fail.
`TallyTest`'s made-up answer for a loss that is over now ends when the undoing arrived, where it ended a second before its window did.

**Cost.** None.
