# W176: a version that declares no rules was trusted without a word

**Found by** a model that ran the checker of random histories on unused seeds (5002, `undeclared`).

**How it showed.** A rack was withdrawn, and a version that leaves out its routes was deployed meanwhile. Undoing the withdrawal did not end the loss. The answer was complete and unconfirmed, as is due
for a bug that changed no record, but `context.untried` was empty.

**Cause.** Only apps whose declared rules a replay ran were listed.

**Fix.** So is a version of an app without rules that came after the removal of an entry of that app which the replay puts back.

**Test.** `UnseenEffectsTest.aVersionWithoutRulesThatCameWhileItsEntryWasAwayIsTakenOnTrust`, seen to fail first.

**Cost.** One read for each entry on the replayed paths, if such an app was deployed since the cause. That deploy's `impact` is incomplete once the cause is taken back.
