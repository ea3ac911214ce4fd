# W1086: the edits of one permit displace a default deny, or not

**Found by** a model, with `NeutralChangesTest` (1 of 600 seeds from 77001000). The fix of W1080 caused it.

**How it showed.** Beside a later deny, the answer names the default deny or the moved permit, by how many entries each filter makes. Either set ends the loss.

**Cause.** `WhatBeganIt` counts one line's edit and removal as several changes.

**Fix.** Beside later causes it counts lines.

**Test.** `NeutralChangesTest.alsoWhereAPermitWasMovedAndRemovedBesideADeny`.

**Cost.** None.
