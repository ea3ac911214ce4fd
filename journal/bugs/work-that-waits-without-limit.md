# Work that waits without limit, and a run that judges by the clock

| Id | What happened | The rule now | Test |
|---|---|---|---|
| C64 | Questions queued by count, for up to a minute. Exports and loads shared one queue | [Work is admitted by the time that it would wait](../decisions/overload.md), and each kind has its own threads | `AdmissionTest` |
| C20 | A returning node copied at a fixed pace, too slow beside spare cores and too fast without | It copies with what is spare. 80 MB now take under a second of virtual time, where they took over three | `RefillTest`, `PaceTest` |
| T13 | What a crashed agent dropped counted against `recorded_share` | Drops are counted by device, and left out while it is crashed or cut off | `SimulatorTest` |

**C20 is still open in part.** `noDeviceWaitsASecond` began to pass only because the refill now ends before its second fault. The same test with an
earlier fault is expected to fail. Writing it showed a repair that fed itself: a tail that could not be taken yet was fetched again at 60 MB a second.

**Two answers that ignored a cut-off agent**, in one saturated run whose answers were not kept. From the code: one thread took both the scripted steps and
the agents' faults, and a step waits while its agent is full, but questions are asked by the clock. A step's lateness was also noted only as it began.
Faults now have their own thread, lateness is noted as a step ends, and the report names each missed answer whose window had a late step.
Asked again under overload, with a switch and an app cut off, both answers were incomplete and named them (one run). The first sighting was not reproduced, so its cause is a belief.
