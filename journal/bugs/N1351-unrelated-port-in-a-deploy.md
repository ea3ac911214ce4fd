# N1351: an unrelated port's change during a deploy lost the guilty line

**Found by** a model testing the fixes of the adapters.

**How it showed.** A port that nothing used went down between `del-flows` and `add-flows`. The answer was incomplete and named no line (2 of 2).

**Cause.** The [attempt at N1220](N1220-held-removal-never-recorded.md) released all held removals, without an origin, at any port's change.

**Fix.** That attempt was undone.

**Test.** `BridgeTest`, and `OriginsTest.alsoIfAnUnusedPortGoesDownInTheMiddleOfTheDeploy`. Since N1220's fix no removal is held.
