# A second fault turned an outage into `never_worked`

**Found by** a model testing on-call work, and from public reports.

**How it showed.** Behind two faults, the answer was a confirmed `never_worked` that named only original lines. On FRR it was enough to
widen a guilty deny, or to add a second.

**Cause.** The verdict went by the causes' age alone. And when no single later change was enough, the search tried the original plumbing
before any set of later changes.

**Fix.** A pair that once delivered is never `never_worked` (`Why.onceDelivered`). For such a pair the whole search, sets included, now runs
without the original plumbing first.

**Tests.** `CauseSearchTest.aSecondFaultDoesNotMakeAnOutageOneThatNeverWorked`; `FilterCausesTest.aSecondDenyIsNamedWithTheFirst` and
`soIsAnEditThatWidensIt`.

**Cost.** A second search if the first finds nothing. Speed was not measured.

I first preferred sets of later changes to any original line, such as a pinned route that leads to both faults. That breaks the definition:
a cause is a change whose undoing ends the loss, however old, and generated incident 314 was then judged wrong. So an original line that is
not plumbing, and whose undoing alone ends the loss, is still the cause.

The FRR repro no longer sets up: it waits for a complete `no_fault`, which needs probes since N03.
