# W119: `impact` of a deploy that `why` takes on trust was complete and empty

**Found by** a model reading the docs against the code. A caveat there had excused it.

**How it showed.** `why` listed a version under `untried`, as one that may be at fault. `impact` of that deploy gave a complete list without the pair.

**Cause.** The list looked only at an answer's causes.

**Fix.** Such a pair makes the list incomplete, as `unrecorded` for the app, once a cause has been taken back and the loss goes on.

**What failed.** The first fix doubted every trusted deploy. That made the lists of harmless ones incomplete, which `LossListsTest.impactIsExactJustAfterAFailure` caught. While the named causes stand, a bug in such a deploy loses no packet of its own.

**Tests.** `SlowNetworkTest.theImpactOfAVersionThatIsTakenAtItsWordIsIncomplete`, seen to fail without the fix.

**Cost.** A deploy's list is incomplete during a slow repair.
