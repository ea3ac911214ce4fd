# W131: `impact` was complete where `why` was in doubt

**Found by** a model testing the answers.

**How it showed.** Where the counts could not say which port was dropped, `impact` of the harmless line had all the packets, and that of the guilty one none.

**Cause.** Only `why` read the doubts about which spell is the last.

**Fix.** `impact` reads them too, and leaves that spell out.

**Tests.** `SharedDropsTest.anImpactHasTheDoubtsOfWhy`, seen to fail without the fix.

**Cost.** One such pair makes the list of any change incomplete, since the guilty line may be one that no answer names.
