# W786: `explain` had no `current` when a deploy took the first reason

**Found by** a model testing controller bugs and closure.

**How it showed.** Two rules gave one entry, and the cited one was removed. `explain` showed only the line and rule that no longer held it.

**Cause.** `CurrentReasons` looked only at lines and events.

**Fix.** Every ancestor counts, but for the deploy record, which its rules outlive. `current` also has the text of the rule that holds the key now.

**Test.** `CurrentReasonsTest.aDeployThatTakesTheCitedRuleLeavesTheOtherRuleAndItsLine`.

**Cost.** One read for each ancestor, in one batch.
