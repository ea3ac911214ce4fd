# W92: an edit that left a line faulty was a repair on its way, for good

**Found by** a model testing the answers.

**How it showed.** An app without rules installed a blackhole from a line, which later got a ticket number. The complete answer told the operator that this edit was a repair on its way.

**Cause.** Any other text counted as the undoing of a line that had no earlier one. W81's fix excused only edits that were taken back.

**Fix.** While the loss goes on, a new text counts only where replay has shown that it will end the loss. A removal, or the old text, counts as before.

**Tests.** `SettledChangesTest.norIsAnEditThatNothingShowsToHelp`, seen to fail without the fix.

**Cost.** For an app without rules, an edit that does mend a new line is shown only once it has arrived.
