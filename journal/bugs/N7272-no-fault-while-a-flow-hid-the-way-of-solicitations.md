# N7272: "no fault" while a new flow hid the way of IPv6 solicitations

**Found by** a model testing the fix of [N7050](N7050-no-fault-while-ipv6-discovery-was-dropped.md) on Open vSwitch.

**How it showed.** A higher flow sent `ff02::/16` to the wrong spine, or dropped it below a flow for another port. 16 of 16 pings were lost, and the answer was a complete `no_fault`.

**Cause.** `Solicitations` missed only the ways that had left the table. And any higher flow excused a drop, whatever its port.

**Fix.** A way that a higher flow wholly hides counts as gone. A drop is excused only by a flow that shares a port with it, and only if it hides no way.

**Tests.** `BelowIpTest.aWayIsMissedWhileAHigherFlowSendsThemElsewhere` and `aFlowForAnotherPortExcusesNoDrop`.

**What is left.** A new flow that passes only some of an old one's solicitations elsewhere looks like one for a new server, and counts as tried after a minute.
