# N48: a server's port was taken off the rack's bridge unseen

**Found by** a model testing the fixes to the adapters. It is what [N38](N38-servers-port-on-a-bridge.md) left.

**How it showed.** After `ip link set swp2 nomaster` all pings to that server were lost, and the answer was a complete `no_fault`.

**Cause.** Only the bridge's present ports were compared.

**Fix.** Where a rack's gateway is a bridge, an interface that has a carrier, no master, no child and no route is selective. Remembering the bridge's ports would also catch one that is deleted or moved to another bridge in use, but would forget at the adapter's next start, and would flag every virtual machine that has ended. Those two cases are listed among what the adapter does not see.

**Test.** `KernelListingTest.besideARacksBridgeACabledPortThatBelongsToNothingIsSelective`, which failed before.

**Cost.** On such a switch, an unnumbered uplink over which no route is learned makes `no_fault` incomplete.
