# W133: an observed share was a mean over different losses

**Found by** a model testing the answers.

**How it showed.** Permits with 25% and 50% of the packets went one after the other. The answer said 35% from the second.

**Cause.** The counts were averaged since the leak began, though its headers had changed.

**Fix.** They are averaged since the spell last lost other packets. If no whole interval has passed since, the longer mean is still given.

**Tests.** `SharedDropsTest.anObservedShareIsThatOfTheLossAsItIsNow`, seen to fail without the fix.

**Cost.** None measured.
