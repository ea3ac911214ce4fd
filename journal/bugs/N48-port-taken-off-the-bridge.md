# N48: a server's port was taken off the rack's bridge unseen

**Found by** a model testing the fixes to the adapters. It is what [N38](N38-servers-port-on-a-bridge.md) left.

**How it showed.** After `ip link set swp2 nomaster` all pings to that server were lost, and the answer was a complete `no_fault`.

**Cause.** Only the bridge's present ports were compared.

**Fix.** Where a rack's gateway is a bridge, or a VLAN of one, three kinds of port are selective:

- one that has a carrier, no master, no child and no route;
- one of any other bridge. Nothing says whose server is behind it, just as for a port with other VLANs. Remembering where it was would miss a move that is older than the adapter;
- one that was on the rack's bridge and has left it. Only memory can show that, so it is forgotten when the adapter begins again. From then on nothing on the switch tells it from a server that never was.

The first fix had only the first kind, and missed a gateway on a VLAN of the bridge.

**Tests.** `KernelListingTest.besideARacksBridgeACabledPortThatBelongsToNothingIsSelective`, which failed before, and the two after it, which were written with the fix.

**Cost.** On such a switch, `no_fault` is incomplete beside a second bridge, an unnumbered uplink over which no route is learned, or a virtual machine that has ended, unless `--harmless` names them.
