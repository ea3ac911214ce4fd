# W125: after the missing permit was added, the loss seemed to go on

**Found by** a model testing the fixes to finding the loss.

**How it showed.** A default deny refused a new service until its permit was added. Every packet then arrived, but a window that held the drops was `never_worked`, with no end. So was a later window with few packets, whose look back found those drops.

**Cause.** `UnusedPorts` judged an entry for the whole window, so drops under its earlier headers made it used to the end.

**Fix.** It judges some of an entry's headers, and takes the rest for one more rival. Standing loss that is unused in that sense is no spell. If too few packets have passed to say so, it is still not the answer while all its entry's drops fell in the other spell. Later permits that nobody uses do not move the end.

The first version let sparse strays clear an entry in a circle: early drops were put down to a port that was opened since, and late ones to a newer deny. Packets now count as having passed only under tables with no drop at all.

**Tests.** `AllowListEditsTest.aLossEndsWhenItsMissingPermitComes` and `andNotWithALaterOneThatNobodyUses`, seen to fail without the fix.

**Cost.** One more pass over the counts beside standing loss. The verdict stays `never_worked`, with an end and a repair, if the port had been shut from the start.
