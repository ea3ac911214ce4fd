# K9: an undeclared bug that changed no record is missed

**Found by** a model reading the manual's caveats. See also [K16](K16-what-no-record-decides.md).

**How it shows.** Version 1.1 of an app declares no rules. A later line becomes a deny. The complete answer names the line alone.

**No fix is possible.** In one history version 1.0 would have made the same deny, and the line is the only cause. In another it would not, and 1.1 is a cause too.
Version 1.0 never saw the line, so both have the same records, and any diagnosis gives both one answer. To name 1.1 blames every harmless deploy that precedes a faulty line.
To call the answer incomplete does so for every fault of such an app after its first deploy, and no later record would complete it.

**What was done.** The answer says what it assumed. `HiddenRuleDoubts.firstToRead` lists in `context.untried` the version that was the first to read the line, and the answer is not confirmed. No answer turned incomplete.

**In the lists.** `sim generate --lists --seed 7018` was graded wrong for the same reason. One version omits a route, and then another app's omits it too, with no rule declared. A run in which the second bug does nothing leaves the same state records. The lists' judge now grades that as `twin`, as the judge of `why` does, and only if the records are equal and the same lists are right for the twin.

**Tests.** `CauseLimitsTest.aBugThatShowsOnlyOnNewInputIsNamedWithoutRules` demands the impossible, and is expected to fail. The test after it has the same records, and demands the assumption.
