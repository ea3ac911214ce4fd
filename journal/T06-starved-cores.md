# T06: tests fail on starved cores

**Found by** a model looking for the causes of two failed runs of CI. **Still open.**

**How it showed.** Tests with real nodes met refusals, a node that was catching up, and the client's limit on connecting.

**Cause.** Real nodes take half a second of silence for a failure, and these tests expect a cluster that never sees one.

**What was done.** The client tries a node again when connecting times out, and CI [runs fewer clusters at once](one-test-command.md). Two more tests that failed by chance were traced:

| Test | Cause | Change |
|---|---|---|
| `RunbookTest` | Its reader asked while two of three nodes were down. One node alone can hold a record without knowing that it was acknowledged. That is by reading, since the nodes' logs were gone | The question waits until the second node serves. Five repeats with ten times the questions passed |
| `OriginsTest` | It waited for the bridges' marks only, and got an answer that named a device as lagging | It also waits for that to end |

A model that wrote neither change found both sound.

**What was not.** The failures of `TestBedTest` and `ExampleControllerTest`, and one of `ReplacementTest`, were not traced. There is no starved run that allows refusals but no loss.

**Test.** `checks/known-bugs/T06-starved-cores.sh`, which is expected to fail.
