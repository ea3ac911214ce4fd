# W1001: an edit of a ticket number cleared a standing drain

**Found by** a model testing the fix of W640. 1c5b57d has it too.

**How it showed.** An edit drained a spine and gave a ticket, a second changed the ticket, and the other spine's link failed. The failure was the single, confirmed cause.

**Cause.** Two. A replay by rules gives a line the last text that is not undone, so the drain's undo did nothing. And for an app without rules, `ReplacedTexts` took the drain for overwritten, since one of its two fields was.

**Fix.** An edit that changes no entry for the packets only repeats the text before it. `StandingEdits` goes back past such edits, and the one beneath them is a cause if undoing it with them ends the loss. `ReplacedTexts` keeps it if any field that it changed is still there.

**Test.** `ReplacedTextsTest.soIsADrainWhoseTicketHasBeenEdited` and `thatHoldsWithoutRulesToo`.

A test in `HiddenReasonsTest` had pinned the same mistake: a faulty line and an edit of its note were "each enough alone". It now expects the line alone, and checks that undoing it ends the loss.

**Cost.** One look at the path's entries for each idle edit, up to 100 a line.

**Not taken.** Keeping every edit of which one field stands brings W640 back: its overwritten deny had also widened the prefix.

`FilterCausesTest` had pinned it too, for a deny that an edit only widens to other routes. Undoing the line, and keeping it so, ends that loss alone, so the test now expects exactly that line.
