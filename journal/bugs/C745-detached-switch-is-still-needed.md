# C745: a switch that was detached and then switched off is needed for good

Found by a model testing the answers and lists. Any window that reached back to the attachment was incomplete, and `losses` had 0 of 4,000 lost packets.

**Cause and fix.** As [W740](W740-dead-second-switch-hides-counts.md): each phase named all of the window's source switches, and now names those where its own trace starts.

**Test.** `UnknownCountsTest.aSwitchThatWasDetachedIsNoLongerNeeded`. The fix costs nothing.
