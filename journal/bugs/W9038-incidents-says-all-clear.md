# W9038: `incidents` said all clear where `why` found loss

**Method.** For one run of diagnosis's tests, every `why` that found loss or was incomplete also listed incidents for its window, up to 40 times a test. The run was stopped after eight minutes, with the slowest classes unfinished. 17 tests had a list that was complete and empty. After the fixes 5 have.

| Case | Cause | The rule now |
|---|---|---|
| Silent loss in a window's last second, or a gap in its counts | The counts were read to a second before the end | They are read to the end of the interval that the window cuts |
| A switch that got packets before its first record | Its first tables were taken to have stood all along | It has none before, so its pairs are suspects and `why` judges them |
| A rack that is in use while unlisted | Pairs go by number, and it has none then | The list is incomplete, as for a move |

The five that are left agree with `why` about the two racks. Four ask about one address, or a rack that did not exist yet. In the fifth the list's window ends before the fault, at a switch's last mark, and says so.

**One host's port is not changed.** A filter shuts a host's last open port, and the counts show that no packet was dropped. `why` about that host names it, and `why` about the racks says `no_fault`. A row must agree with `why` about its pairs, so it cannot be listed, and nothing is missing. Changing what `why` calls harmless would be the way. The manual has it among the limits.

**Tests.** `IncidentListTest`, `InventoryChangesTest`.
