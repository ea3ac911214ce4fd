# W961: a buggy rule that moved into a new app cleared its version

**Found by** the model that fixed W781, as a limit of that fix.

**How it showed.** Routing 1.1 brought a bug. A new app's first version took the rule over, and routing dropped it. The sound line was the single cause.

**Cause.** No undo reached an app's first texts, and no search went from them to a deploy.

**Fix.** A first text that copies another app's rule rests on that rule's edits, like [any copy](../decisions/undoing-a-deploy.md). It is undone only along with them, and its deploy is then named beside theirs.

**Test.** `LaterVersionsTest.aBuggyRuleIsFollowedIntoAnotherApp`.

**Cost.** None. A rule that is reworded as it moves to another app is not followed.
