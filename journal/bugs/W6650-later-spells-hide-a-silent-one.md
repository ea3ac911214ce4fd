# W6650: twelve later spells hid a silent one

**Found by** a model that held the lists to `why`. The complete list had the later spells' switch, and not the first's.

**Cause.** The list stepped back through a pair's spells one question at a time, and gave up without a word after twelve.

**Fix.** `PairSpells` gives all spells at once, as for [W6161](W6161-returning-outage-stays-over.md). The stepping is deleted.

**Test.** `IncidentListTest.manyLaterSpellsDoNotHideASilentOne`.
