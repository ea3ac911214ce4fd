# W144: a filter for another port invented an outage

**Found by** a model, with random edits of allow-lists.

**How it showed.** While one port was lost, a permit for another was added. `context.earlier` had an outage of the first that ended then. Removing a filter set `grew`.

**Cause.** Each port that an entry names halves the weight of those below it, and `Surges` and `Growth` compared those weights.

**Fix.** A change of filters that leaves the same headers lost at the same sites is neither.

**Tests.** `AllowListEditsTest.aFilterOfAnotherPortAddsNothingToALoss` and `aNewPermitNeitherHidesARemovedOneNorEndsAnOutage`, seen to fail without the fix.

**Cost.** None measured.
