# W149: a second deny of a shut port was an outage

**Found by** a model testing the answers, and a model, with random histories of filters and a brute-force truth.

**How it showed.** A port that the default deny shut got a deny of its own. The answer had `grew`, and an observed outage from then. The line's `impact` had all the default deny's drops.

**Cause.** The loss had moved to a new entry, and only the same headers at the same entries counted as the same loss.

**Fix.** Where only filters change, headers that are lost on every path before and after are the same loss, wherever they die. An outage inside a spell ends only if some of its headers are let through. The `impact` is incomplete: see [W151](W151-filter-got-other-faults-drops.md).

The line is still named beside the default deny, as `each_sufficient`. Its port arrives only once both are undone, and the counts cannot say that the drops are another port's.

**Tests.** `MixedFiltersTest.aSecondDenyOfAShutPortIsNoOutageAndHasNoDrops` and `aNewPermitEndsNoPartOfAQuarantine`, seen to fail without the fix.

**Cost.** None measured.
