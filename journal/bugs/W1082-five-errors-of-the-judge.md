# W1082: the judge called right answers wrong, with W1084, W413 and two seeds of W831

**Found by** models running generated incidents. Each answer was held to docs/answers.md and docs/diagnosis.md by a model.

| Id, seed | The answer | The judge's error | The judge now |
|---|---|---|---|
| W1082, 27010910 | The trigger is a line that reached its app after a later deploy | It knew that rule, but not for the start of a fault that a transient ran into | Applies one rule to both beginnings |
| W1084, 27010975 | `began` is that of the upper half's outage. The lower half's had ended sooner | It dated the loss of the whole pair, where an outage is that of one class | Dates the headers that are lost, and refuses the pair's beginning |
| W413, 133000102 | A deny from before the window is listed apart, behind a newer failure | It allowed that only while packets reached the deny | Still requires that its headers are lost on every path all through the window |
| W831, 61800112 | The share is that from just before a transient took half of the deny's packets | It wanted a count of the last 0.5 ms | Also allows the same leaks just before a transient that lessened them |
| W831, 61800231 | Unconfirmed, and assumes the version with the undeclared bug | It compared a live run with a twin that was played to the end, and so had a dead switch's late records | Plays the twin as far as the run |

**Test.** `HardMomentsTest` has the seeds. `JudgeTest.theBeginningOfOtherHeadersLossIsWrong` shows the second.

**Cost.** A wrong live answer plays its twins again.

**What failed.** For W1082, not dating an outage by the transient before it was weighed and not built. Transients before the window are not sorted out, so `began` would have depended on the window.
