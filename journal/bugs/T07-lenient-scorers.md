# Scorers passed wrong answers

**Found by** a model reviewing release 0.1.0.

**How it showed.** `Scorer` took any `began`, any `ended` and any share under 1. One overloaded second excused every device. `Judge` passed a window that
was pulled back, and a false `confirmed`. Drafts that the product failed were dropped. Nothing was asked near the floor of retention. The quick promise
check emptied no disk and timed nothing.

**Cause.** Each check was written to pass the answers of its day.

**Fix.** Shares are held to their sampling error, and a caused loss must begin and end while some change is on its way, or in a gap. An outage
excuses only its own devices' answers, at its own time. `Judge` holds an answer to the truth of its stated window, and only the oracle drops a draft.
Questions go to within 5 s of the floor.

Whatever excuses or allows an incomplete answer, each device that it names must be allowed, dead, or have had an outage then. Its causes must be changes of
its own incident that had been made, or an entry whose origin could not be read.

The quick promise check now empties a disk, holds a pause until the other nodes have acknowledged a write, answered a question and decided a dispute, and
times rivals against plain writes. The limit of one second stays with the full check, as it depends on the machine. In seeds that await an operator, some holder of a
disputed shard must have all that was confirmed, and every replica of the other shards.

**Tests.** `TallyTest`, `ScorerTest` and `JudgeTest`. `TallyTest.oneDevicesOutageExcusesNoOther` was expected to fail until the second part; the two tests beside it were not run
before it. `TallyTest`'s made-up answer for a loss that is over now ends when the undoing arrived, where it ended a second before its window did.

**Cost.** None.
