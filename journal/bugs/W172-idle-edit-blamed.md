# W172: a new priority of a faulty line was named as a cause

**Found by** a model testing the answers.

**How it showed.** Only the priority of a default deny was edited. The answer named the line twice, as `cause` in place of `never_worked`, and the edit's `impact` had all the drops.

**Cause.** A replay gets back past a line's first text only if it undoes the later ones too, and all that it undid was named.

**Fix.** An edit of a named line is left out if, with the other causes undone, its old and new text lose the same packets at the same switches in the same way.
The first form also left out an edit that widened a route filter, and so broke `FilterCausesTest.soIsAnEditThatWidensIt`. Where a route is missing, the edit is therefore still named.

**Test.** `AllowListTest.newPrioritiesOfAFaultyLineAreNoCauses`, seen to fail first.

**Cost.** Up to two replays for each such edit.
