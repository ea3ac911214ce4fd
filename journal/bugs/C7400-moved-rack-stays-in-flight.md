# C7400: a rack's move left an answer `in_flight` for good

**Found by** [the laws](../decisions/laws-of-why.md), whose histories had too many incomplete answers.

**How it showed.** A discard route cut a rack off until the rack moved to another switch. The answer had no cause, and advised asking again, for ever. So did one about the 0.3 s in which routes followed a move.

**Cause.** At the outage's last moment the new routes are on their way. For a repair the search steps back, but nobody makes a change of the inventory.

**Fix.** If that moment has no causes, the one before the move is searched. An entry that followed the inventory in the end is not waited for, so the loss in between is `unexplained`.

**Test.** `MovedRackTest`.
