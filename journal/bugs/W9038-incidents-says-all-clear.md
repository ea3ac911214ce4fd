# W9038: `incidents` said all clear where `why` found loss

**Method.** For one run of diagnosis's tests, every `why` that found loss or was incomplete also listed incidents for its window, up to 40 times a test. The run was stopped after eight minutes, with the slowest classes unfinished. 17 tests had a list that was complete and empty. After the fixes 5 have.

| Case | Cause | The rule now |
|---|---|---|
| Silent loss in a window's last second, or a gap in its counts | The counts were read to a second before the end | They are read to the end of the interval that the window cuts |
| A switch that got packets before its first record | Its first tables were taken to have stood all along | It has none before, so its pairs are suspects and `why` judges them |
| A rack that is in use while unlisted | Pairs go by number, and it has none then | The list is incomplete, as for a move |

The five that are left agree with `why` about the two racks. Four ask about one address, or a rack that did not exist yet. In the fifth the list's window ends before the fault, at a switch's last mark, and says so.

**One host's last port** was fixed later. One switch allows only port 443, another denies that port for one host, and no packet is dropped. `why` about the host named the deny, while `why` about the racks said `no_fault`, and so nothing was listed.
Each filter was judged by what its own switch spares, so both passed for routine. A deny of the whole host was already an outage without drops, since it cuts off an address that was reachable. Now the same holds when filters do that together.

| Rule: the last filter is not routine if the host's other headers are all... | Outcome |
|---|---|
| Blocked by any entry | 2 of 366 tests failed. An idle deny of telnet that came during a blackhole became a cause, or displaced it |
| **Stopped by filters that are routine themselves** | All 546 tests of filters and outages pass, and no pinned answer changes |

A host that has been shut off since the records began is still unused for its racks.

**A last port that is shut during a wider fault** was fixed last. The filter was judged only at the moment when it came. The host's other ports were then lost to a blackhole, which is not routine, so the deny passed for a shut service for good. After the blackhole's repair, `why` named only that, as over. Now, if the other ports were all lost when the filter came, it also counts that only routine filters stop them at the end.

**Tests.** `IncidentListTest`, `InventoryChangesTest`, `HarmlessLossTest.filtersThatTogetherLeaveNothingAreNotHarmless` and `norAreTheyIfTheLastCameDuringAWiderFault`.
