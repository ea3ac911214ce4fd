# L1460: a freeze that was found in pieces let acknowledged ids be used again

**Found by** a model that saw one freeze logged in three pieces, and read `Losses.noteFreeze`. Another reproduced it, in the simulation only.

**How it showed.** Node a was put back to a snapshot with its memory, and stood still for 2 s more. Node b, which shared an incarnation with the later a, then died.
The incarnation was numbered by the clock. Nodes a and c took other content for its first id.

**Cause.** After a freeze, a node takes only incarnations that are numbered by a later time. It reckoned that time as its own plus what it had lost.
The pings that had queued showed the loss in pieces, the first of 10 s and the rest of about half a second. Its clock had not stepped yet, so each piece replaced the one before.

**Fix.** The pieces add up.

**Test.** `OldDiskTest.norOneThatStandsStillForAWhileAfterItIsPutBack`, which showed the other content without the fix.

**Cost.** After any freeze with a peer away, new incarnations wait the documented second. Some used to wait less.
