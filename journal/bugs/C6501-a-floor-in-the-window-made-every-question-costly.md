# C6501: with a floor in the window, every question read its switches from the store

**Found by** a model that looked for questions which leave the index, at 7e1790c.

**How it showed.** Changes were kept for 90 s. After the first sweep a question took 5,022 reads and 355 ms, for 29 and 11, and 591 of 900 were refused.

**Cause.** The index refused a device for any span that began below its floor, since it may hold versions that the store has lost. Every switch was then read and decided alone, and once more to date a loss, even for a pair that had none. A fault from below the floor also set off a search for silent loss ([W8100](W8100-a-fault-was-its-own-earlier-outage.md)).

**Fix.** The index serves each table that a sweep cannot have touched. A route that was only retagged there counts as having stood, from the store too. The second trace is made only if something changed or was lost around the floor, and ends just after it. See [one tracer](../decisions/one-tracer.md). The default window stays 15 minutes.

**Tests.** `GapsAndFloorsTest.belowAFloorOnlyRoutesAndWhatWasReplacedThereAreRead` and those after it. In the script a question then took 80 reads for 30, and 1.7 times the CPU, and none was refused.

**Cost.** A trace below the floor no longer stops at a route whose first versions were swept. So an answer that is `expired` anyway may name more switches.
