# W33: silent loss was misreported

**Found by** a model testing on-call work, and one reading the docs.

**How it showed.** It began where the window did. It was "69% at tor-6, still going on" when tor-6 had been well for 30 s. Above 50 racks `losses` missed a brief one. `--port` was judged by the whole pair.

**Cause.** Only the window's counts were read, and an unbroken run was one spell with one average. `AllPairs` held a loss against the floor of the whole window.

**Fix.**

- `UnexplainedLoss.dated` looks back a minute, an hour and a day, until enough clean packets precede the run.
- `Turns` cuts a run where one switch was mended or a second began, and takes the share since its last jump.
- `AllPairs` holds a loss against the floor of one average second.
- A question about a port or host is incomplete if the counts show a spell. So it is if a few packets are unaccounted for, and none of its own was seen to arrive.

**Test.** `SilentLossTurnsTest`, `LossSearchTest.aBriefSilentLossIsListedInALargeFabricHoweverLongTheWindow`.

**Cost.** More pairs are traced in a large fabric with background loss, and more questions about ports are incomplete; not measured.
