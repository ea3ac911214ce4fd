# N7214: an undo was confirmed beside an edited AS-path list

**Found by** a model that tested the fixes of `check` on FRR 8.4.4. One commit shut some sessions, and added a deny to the list of an old `filter-list`. After the confirmed undo all 16 pings were still lost.

**Cause.** Such lists counted as inert, since `check` names the line that uses them. But a confirmation looks only at lines that changed.

**Fix.** Their lines are recorded as acting, unless nothing uses the list.

**Test.** `BeyondTheRulesTest.norOnceAListOfAnOldUnknownLineHasChanged`.
