# W121: a harmless deny took an older one's blame as the load fell

**Found by** a model testing the fixes to finding the loss. It is what [W101](W101-harmless-port-deny-takes-the-blame.md) left.

**How it showed.** A default deny dropped 300 packets a second throughout. A later deny of an unused port was confirmed alone, if the other traffic fell by 8%, or an earlier outage had kept packets from that switch.

**Cause.** Only the dropped share was compared, over the whole window.

**Fix.** The number of drops must rise as well as their share. W120's fix leaves the earlier outage out.

**Tests.** `AllowListTest.fallingLoadIsNoRiseOfDrops`, seen to fail without the fix.

**Cost.** None measured.
