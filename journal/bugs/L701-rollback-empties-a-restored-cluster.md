# L701: a rollback emptied a twice-restored cluster

**Found by** a model testing the operator's tools.

**How it showed.** Under 8018822 every node moved its sound store to `damaged/`, and the three founded an empty cluster.

**Cause.** `restored.json` had gained a field, and neither it nor `FORMAT` said so. The older release took the field for damage.

**Fix.** The store's format is now 6, which earlier releases refuse without changing anything. `restored.json` has a format of its own, and a later one under a right checksum is refused and not set aside.

**Tests.** `RestoredOriginTest.hostsThatAnEarlierReleaseLeftAtOddsKnowAnAgentByTheNumberOfAny`, and the script with the real 8018822.

**Cost.** A folder that this release has opened cannot go back to an earlier one.

**What failed, and what is left.** A folder that only 1c5b57d has opened still meets this under 8018822. No later release can change that.

**The second rule.** A node that has set its store aside is silent until a peer's ping shows a used or restored store (`RefillWait`). Refusing only to found would not do: two empty peers would found the cluster, refill it with nothing, and have it delete the last copy.
Moving `damaged/` away ends the wait. `RepairTest.noClusterIsFoundedBesideTheLastStoreUntilThatHasBeenMovedAway` shows both.
