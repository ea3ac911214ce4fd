# T10: a test bed took a slow node for a killed one

**Found by** a model running the tests that had failed by chance, two at a time on two cores beside a busy loop.

**How it showed.** `TestBedTest` plans a kill that nobody makes, and expects the run to say so. The report had no violation.

**Cause.** A fault on another machine counted as made once its node had not answered for half the fault's length, here one second. A slow node does that too, so a real run could also pass without its fault.

**Fix.** A fault that ends a process does not count if the node comes back with the process that it had when the run began. The run goes on watching for the real one.

**Test.** `OutsideFaultsTest`.

**Cost.** One request to each such node before the run, and one after each outage.

## The other tests

| Test | In that run | Change |
|---|---|---|
| `GrowthTest` | Passed | [C58](C58-one-round-for-thousands-of-devices.md). It judges memory and not time, so it also sends lines again that were only put off, as a writer is told to |
| `LimitsTest` | Passed | C58 |
| `StoredDataTest` | Passed | [C59](C59-client-gave-up-on-a-node-catching-up.md) |
| `BudgetTest` | Passed later, three times on two busy cores | It sends the notes that fill the budget again if they were only put off. That this was its one failure is a guess. The record that must be taken afterwards still gets one try |
| `ReplacementTest` | Passed | None. Its one failure was never traced |
