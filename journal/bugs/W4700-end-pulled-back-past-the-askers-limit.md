# W4700: a window's end was pulled back further than its asker is promised

**Found by** the scoring of an on-call run. One answer ended 3.002 s before its question, which fails the run.

**Cause.** The node went back by up to 3 s from when it took the question to have been asked. The promise is 3 s too, and the asker counts it on another clock.

| Option | Verdict |
|---|---|
| Allow for clocks in the judge | No. The promise is the user's, and so is the clock |
| Leave 400 ms, by which a node's time may be behind before it is stepped | A node is that far behind only just after a freeze. Every device with a mark 2.6 to 3 s old would make answers incomplete, just when the cluster is busiest |
| Leave 100 ms | Tried. `ReroutingTest` asks 2.9 s after a cut, and rightly wants an end before it |
| **Chosen:** leave 50 ms | 25 times the miss, and no pinned answer changes. The feed and the counts already give up on a mark at 2.8 s |

A needed device whose mark is 2.95 to 3 s old is now named as missing. `Durations.PULL_BACK` keeps its other meanings, which are about records and not about the asker.

**Test.** `WhyTest.anEndIsNotPulledBackByAllThatIsPromised`.
