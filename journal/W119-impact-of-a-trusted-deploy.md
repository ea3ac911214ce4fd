# W119: `impact` of a deploy that `why` takes on trust was complete and empty

**Found by** a model reading the docs against the code. A caveat there had excused it.

**How it showed.** `why` listed a version under `untried`, as one that may be at fault. `impact` of that deploy gave a complete list without the pair.

**Cause.** The list looked only at an answer's causes.

**Fix.** Such a pair makes the list incomplete, as `unrecorded` for the app.

**Tests.** `SlowNetworkTest.theImpactOfAVersionThatIsTakenAtItsWordIsIncomplete`, seen to fail without the fix.

**Cost.** More lists of deploys are incomplete.
