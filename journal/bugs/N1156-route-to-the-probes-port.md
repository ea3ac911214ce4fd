# N1156: a wrong route to the probes' port is vouched for

**Found by** a model testing the fixes of listings. It is what N1036's fix left.

**How it showed.** A complete `no_fault` with 8 of 16 pings lost.

**Cause.** `RoutedPorts.unprobed` excused a route if its port carried a probe. A probe shows only that its own route has the right port.

**Fix.** A route is excused only if a probe takes it. One that repeats the route around it counts as that route. N1300 is what this leaves.

**Test.** `RoutedPortsTest`, two of whose rows had expected the bug.

**Cost.** A healthy rack with several routes to one port needs a probe's address in each, or `--harmless`. Its listing is the same as the faulty one's.
