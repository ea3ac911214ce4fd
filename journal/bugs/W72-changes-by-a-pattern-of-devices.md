# W72: `changes --device 'tor-*'` read no switch in a large history

**Found by** a model testing the release, by reading.

**How it showed.** `--device tor-0` listed a line that the switch had recorded, and the pattern gave a complete list without it.

**Cause.** `Writers` took the pattern for a name.

**Fix.** It reads every device that matches. Over 200 make the list `too_large`.

**Test.** `ChangeSearchTest.aLargeHistoryIsIncompleteUntilItsInventoryNamesARepository`.

**Cost.** A pattern for over 200 switches is now incomplete, and any pattern takes a few reads of each; not measured.
