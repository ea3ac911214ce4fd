# T06: tests fail on starved cores

**Found by** a model looking for the causes of two failed runs of CI.

**How it showed.** Tests with real nodes met refusals, a node that was catching up, and the client's limit on connecting.

**Cause.** Real nodes take half a second of silence for a failure, and these tests expect a cluster that never sees one.

**What was done.** The client tries a node again when connecting times out, and CI [runs fewer clusters at once](../decisions/one-test-command.md). Two more tests that failed by chance were traced:

| Test | Cause | Change |
|---|---|---|
| `RunbookTest` | Its reader asked while two of three nodes were down. One node alone can hold a record without knowing that it was acknowledged. That is by reading, since the nodes' logs were gone | The question waits until the second node serves. Five repeats with ten times the questions passed |
| `OriginsTest` | It waited for the bridges' marks only, and got an answer that named a device as lagging | It also waits for that to end |

A model that wrote neither change found both sound.

**The two that had not been traced** were run on one core beside two busy loops and other work, where each process got 2 to 18% of it.

| Test | What happened | Change |
|---|---|---|
| `ExampleControllerTest` | Its first `why` had not ended after a minute. A command that runs out of time prints `{"error"}`, as documented, and the test's condition threw on that instead of waiting on. That explains the reply with no `complete`, by reading: the run itself met the test's own minute first | The condition treats an error as "not yet" |
| `TestBedTest` | Its six JVMs took ten minutes to reach the scenario's first second. Clients give up on a node after 10 s of silence, which fits "all nodes timed out" | None. It asserts that a scenario of 9 s of real time sees only one fault, so it needs its cores |

`LimitsTest` also failed once on an idle machine. A node takes records as soon as its disk has room, but says `up` only from its next heartbeat on. The test now waits for that.

**The starved run.** The quick promise check's `crashes` trial pins all three nodes to one core with four busy loops for 15 s, under its writers and askers. It allows refusals and incomplete answers, and no loss,
wrong answer or reply of 500. In its first run writes waited up to 15 s, 5 of 55 questions failed, and every checker held.

**What stays.** Tests that run in real time keep their limits, so they need two cores that nothing else uses, as the README says. One failure of `ReplacementTest` on starved cores was not traced.

**Cost.** The trial takes about 40 s longer.
