# W101: a deny of an unused port took the blame for an older deny's drops

**Found by** a model testing the answers.

**How it showed.** One deny dropped 9% of a pair's packets. Telnet was later shut on the same switch. The complete answer confirmed the telnet line alone, as restoring 9%.

**Cause.** A switch's drops do not say which entry made them. The older deny was split off as standing loss, and the newer one got all the switch's drops.

**Fix.** A new deny of some ports is a spell of its own only if that switch's drops rose with it, or if there is no traffic. Otherwise the two stay one spell, and both lines are named.
At first they had to double, which brought in [W114](W114-new-deny-dated-from-the-default-deny.md).

The first attempt also counted an older entry that the new one had replaced, which broke `as-written-and-more` in scenarios/tricky. Calling the new line unused would have been right here, but would clear a line that adds a little to a noisy count.

**Tests.** `AllowListTest.aDenyThatAddsNoDropsDoesNotTakeAnOlderOnesBlame`, seen to fail without the fix, and `oneThatAddsMostOfThemIsTheAnswer`.

**Cost.** A harmless line may be named beside the guilty one. Such answers read the counts from before the newer line.
