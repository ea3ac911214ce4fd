# A line that was edited and then removed stayed `in_flight`

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A permit was narrowed, then removed, and a second fault followed. Nothing was on its way.

**Cause.** Without the edit, the wide entry would have stayed until the removal arrived, and its own key does not show when that was.

**Fix.** The narrow entry on the same switch does show it. An undone edit leaves nothing open once the switch has recorded the effect of a
later version of that line.

**Tests.** `SettledChangesTest.anEditIsSettledOnceTheSwitchShowsTheLinesRemoval`.

**Cost.** None known. Speed was not measured.
