# W7005: a cause by key was an edit made 2 s after the record

**Found by** a model checking answers under load.

**How it showed.** A lockdown turned an entry to `deny`, and the entry also cited its filter line by key. Somebody then edited that line to `deny` too. A complete answer named that edit as a cause.

**Cause.** Values may overrule the clocks, if an entry went from one version's value to the other's. That ignored the new cause which explained the change.

**Fix.** They overrule the clocks for a later edit only if no other cause has come. Otherwise the edit is a rival, and the answer is incomplete.

**Test.** `QuickEditsTest.anEditThatFollowsAnEntryIsNotItsCauseJustBecauseTheyAgree`.
