# N92: a policy rule behind the main table made a blackhole incomplete

**Found by** a model testing the fix of [N77](N77-route-that-a-policy-rule-bypasses.md), which brought it.

**How it showed.** With a management route in the table `default`, a blackhole that no probe met was no longer named completely.

**Cause.** A rule's place was ignored.

**Fix.** A rule behind `from all lookup main` does not divert.

**Test.** `KernelListingTest.aRuleBehindTheMainTableDivertsNothing`.

**Cost.** Such a rule can carry packets that the main table has no route for, which only probes then show. A rule for `iif mgmt` still counts, since the inventory need not name every port that a rack's packets come by: give it to `--harmless`.
