# W1080: a second deny of the same packets was a cause or not by chance

**Found by** a model, with `NeutralChangesTest` (2 of 1,000 seeds from 77001000).

**How it showed.** In 77001309 a deny of an idle port, under a block of all ports, was named only from a late window. In 77001402 a permit that changes nothing took the default deny out of the causes.

**Cause.** A part of a loss could be shown idle only if its class had once met a routine filter, which only the early window held. And lost permits took the place of an old default deny only if that was the sole undo. With a later deny beside it, the answer was whichever set the search met first.

**Fix.** A part is judged whenever the counts show that the outage lost packets. `WhatBeganIt` keeps the later causes, and replaces the one old change among them.

**Test.** `NeutralChangesTest.alsoWhereASecondDenyTakesTheSamePackets`.

**Cost.** The counts are consulted for each deny that a replay uncovers under a wider fault.
