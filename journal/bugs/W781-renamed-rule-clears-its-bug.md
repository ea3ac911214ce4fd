# W781: renaming a buggy rule cleared the buggy version

**Found by** a model testing controller bugs and closure.

**How it showed.** 1.1 enforced audit-only blocks, and 1.2 renamed that rule. `why` confirmed the sound line as the single cause.

**Cause.** A rule's history was its name. The undo of 1.1 left 1.2's copy, and 1.1 was not even a candidate.

**Fix.** As [W780](W780-harmless-refactoring-blamed.md). The search also reaches the deploys beneath each one that it finds. A rule is followed into another app if its body is the same, and that app's deploy is then named too, since a rollback of the first app alone ends nothing.

**Test.** `LaterVersionsTest.renamingABuggyRuleDoesNotClearItsVersion`, `HarmlessDeploysTest`.

**Cost.** None. A rule that moves into a new app's first version was not followed until [W961](W961-rule-moves-into-a-new-app.md).
