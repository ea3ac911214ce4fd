# W780: a harmless refactoring was a confirmed controller bug

**Found by** a model testing controller bugs and closure.

**How it showed.** A bad line denied a rack under 1.0. Version 1.1 added a helper rule, and 1.2 read it. `why` confirmed 1.1 as a joint cause, and going back to 1.0 ended nothing.

**Cause.** An undo put back only the deploy's own rules. That ran 1.2's reader without 1.1's helper, a program that never was.

**Fix.** `Releases` says which later deploys build on one, and the undo takes them along. `WholeVersions` then checks each blamed deploy against the versions that really ran. [The decision](../decisions/undoing-a-deploy.md) has the options, and how [W1000](W1000-undoing-a-deploy-takes-too-much-along.md) changed it.

**Test.** `LaterVersionsTest.aHelperThatALaterVersionReadsIsNoCause` and `whatOnlyAMixOfVersionsBearsOutIsNotConfirmed`. `HarmlessDeploysTest` failed on 39 of 60 seeds, and now passes 1,000.

**Cost.** Up to three more replays for a deploy that has later ones. Where two edits hand a job from one existing rule to another, the answer is incomplete and still lists the harmless deploy.
