# W9021: a harmless line was the "Likely trigger"

**Found by** a model that rebuilt public outages on FRR.

**How it showed.** An unused community-list was added to a spine. Three seconds later a leaf's bgpd died, or a line on the leaf stopped its routes. The answer was incomplete, but gave the spine's line as the likely trigger.

**Causes.** Where a table's change has no origin, the trigger is guessed: the nearest unmodelled line on a switch concerned.

- Any line would do, even one that cannot move a packet.
- Only the first step of the loss said which switches are concerned. Routes go spine by spine, so after that step the packets still reached the leaf, and its line was not looked at.

**Fix.** The adapter marks a line `idle` if it only describes or logs, or belongs to a list or route-map that no other statement of the router names, before the edit or after it. Such a line is listed, but never guessed.
And the switches that the packets no longer reach when the loss is judged are concerned too.

**Not chosen.** To drop the guess. It is the only pointer to a changed OSPF cost that sends packets onto an old discard.

**What is left.** A line that could move packets and did not is still guessed, if it is the nearest. That answer is incomplete, as before.

**Test.** `GuessedTriggerTest`; 6 of its 9 cases failed before.
