# W138: a harmless default deny that came in the window hid a removed permit

**Found by** a model testing the answers.

**How it showed.** The answer named the deny alone, from when it came. The removal's `impact` was complete and empty.

**Cause.** As for [W136](W136-new-list-never-mended.md): with no standing loss, a replay had to deliver every port, which only lifting the deny does.

**Fix.** If all that the last spell loses as it begins is on unused ports, that is set apart. If the deny drops strays, [W165](W165-removal-lost-in-the-default-deny.md)'s search names the removal.

**Tests.** `MixedFiltersTest.aHarmlessNewListDoesNotDateALaterRemoval` and `norDoesOneThatDropsStraysHideIt`, seen to fail without the fix.

**Cost.** As W136's.
