# W166: an older deny's `impact` was complete with none of its packets

**Found by** a model, with random histories of filters and a brute-force truth. [W132](W132-quarantine-got-an-outages-packets.md)'s fix brought it in.

**How it showed.** A deny dropped half the packets. Once a second deny stood on its switch, the first had lost none.

**Cause.** Shared drops were left out without a word, and on every switch of the loss.

**Fix.** They are left out only on the switch that shares them. If that dropped packets before the newer loss, the list is incomplete.

**Tests.** `MixedFiltersTest.anOlderDenysPartOfSharedDropsIsNotKnown`, seen to fail without the fix.

**Cost.** The counts cannot divide them, so such a list stays incomplete. Before W132 it had them all.
