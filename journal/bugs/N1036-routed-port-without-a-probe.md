# N1036: probes behind one routed port vouch for the others

**Found by** a model testing the adapters on real FRR routers.

**How it showed.** A complete `no_fault` with 8 of 16 pings lost, after half of a rack was routed to an uplink, or its port got a small MTU.

**Cause.** A route without a next hop is recorded as `local`, with no port. The kernel's own line, which has the port, was excused as a copy of that.

**Fix.** A route that looks for a rack's hosts on a port that none of its probes is routed to is selective (`RoutedPorts`).

**Test.** `RoutedPortsTest`.

**Cost.** A healthy rack with such a port has no complete `no_fault` until a probe's address is behind it, or `--harmless` names it.

**Rejected.** Comparing the ports with each other, as a bridge's are. That finds the MTU and the uplink, but a route to another server's port is listed just as a sound one is.
