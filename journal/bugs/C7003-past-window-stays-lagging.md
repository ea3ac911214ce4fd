# C7003: a past window stayed `lagging` after its counts had come

**Found by** a model testing the lists after the first fixes. It had been asked about once while a switch's counts were late.

**Cause.** An incomplete finding was tried again once its window's end had moved on, which a stated end never does.

**Fix.** It is tried again by the clock, within 5 s. Its test then showed the same mistake in `SwitchCounts`, which read a late switch again only for a later end.

**Test.** `WideIncidentsTest.aPastWindowIsCompleteOnceItsCountsHaveCome`.
