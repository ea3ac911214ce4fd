# A timeline for each class of headers

## The problem

Loss was one spell for the whole pair, carved up afterwards by seven classes (`SpellOrder`, `StandingLoss`, `Surges`, `Growth`, `Onset`, `LostPermits`, `Part`).
A model-labelled review put 37 of 186 wrong answers down to that, and 28 of the last 86. On seeds 1000 to 3999 of the random filters, 39 complete answers were wrong and 105 incomplete.

## What was built

`Forwarding` gives the steps of one header space, and is the timeline's only source. `Segmenter` divides the headers into classes and each class's time into segments.
`HeaderClass` turns those into outages. `Outages` follows them back and groups them by the change that began or ended them, and `Choice` selects.
Leaks remain, for transients and for the search for causes, which are as they were.

## Options

| Question | Option | Result |
|---|---|---|
| What is the answer about? | The newest outage alone, as in a 290-line prototype | 0 wrong, 209 incomplete on those seeds. Not taken: two faults made in one window would no longer both be named, which the docs promised and the generator's judge requires |
| | **All that go on, but for those that took all their packets before the window** | Keeps that. The price is that `began` and `causes` still depend on whether the window holds the older one's beginning |
| What if more paths of one class fail? | One outage | Not built. A total outage inside a partial one would vanish from `earlier`, which several earlier fixes had been about |
| | **Each rise begins an outage, and the first fall below it ends it** | One stack replaces `Surges` and `Growth` |
| How much of a class is lost? | From its branches' shares | Impossible: a port's weight depends on the order in which each switch splits the ports |
| | **Trace the class by itself**, only if some of it arrives and the branches are not whole | Exact through rewrites and loops |
| Is time with one switch in a gap unknown? | For every path | Not built. One silent spine would take `began` and the trigger from every outage that began meanwhile |
| | **The segment is unknown, but a loss on another path is still dated** | Not enough for unmodelled time before the window (W182): there it counts for every path |

## What each step gained

Wrong complete answers of `why` on the random filters, each after the one before:

| Step | Seeds | Wrong | Incomplete |
|---|---|--:|--:|
| Timeline, selection and the counts' verdict on each class | 0 to 999 | 38 | 40 |
| A replay leaves out other classes' packets at a deny that they share | 0 to 999 | 17 | 40 |
| An old deny under a new one on the same switch still stands; only a prefix of the beginnings is set apart; a port is unused for all hosts only if none uses it | 0 to 1999 | 3 | 68 |
| Each beginning is searched for its permit; a list's last permit | 1000 to 2499 | 2 | 37 |
| A hidden outage is described as it was only if all of it is hidden; counts between two stretches; each permit searched alone | 8800000 to 8802999, unused | 1 | 95 |

## Wrong guesses

- That an old outage whose own entry has gone should join the newer one. When a bug widened an old deny, the answer became `never_worked`. It now stays apart, and is dropped only if the window shows nothing of it (W183).
- That tracing on from the old deny's switch shows whether it still stands. A newer deny of higher priority hides it there too, so the trace leaves the newer entries out.
- That a transient is delivery, as far as outages go. One that takes all of an outage's packets for a second then began it again, and a loss that rerouting only moved was dated late.
- That an undo may break only headers that never worked. A default deny that came after the first records broke that. The rule is that it may shut again what the same deny shut.
- That time was quadratic because of the carving (C65). It was each trace rebuilding a table from all its earlier changes, and each interval and transient searching all leaks.

## What it costs

The code did not shrink by the 1,170 lines that the review hoped for: the timeline, its source and the selection are about as long as the carving was.
With a line that flaps 4,500 times, the search for causes still takes about 5 of the answer's 8 s, in `RulelessDeploys.firstIssue`. That is linear.
`Outages` and `Spell` still ask the recorded paths for leaks, so an index must supply those too.
