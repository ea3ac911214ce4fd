# W140: a deny for an idle pair was dated from the default deny

**Found by** a model testing the fixes to allow-lists.

**How it showed.** A port was denied above a default deny, for a pair that sent little. The answer named both lines, from the first day.

**Cause.** Drops that did not rise made the two one spell, even if there were no drops at all.

**Fix.** With no drop, the new deny is its own spell. It is never merged with an allow-list, nor with a loss of all ports that was not seen to drop packets before. Those answers name it, and are incomplete.

**Tests.** `AllowListEditsTest.aDenyForANearlyIdlePairHasItsOwnBeginning` and `alsoIfThePairSentNothingBeforeIt`, seen to fail without the fix.

**Cost.** None measured.
