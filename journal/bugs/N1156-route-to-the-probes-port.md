# N1156: a wrong route to the probes' port is vouched for

**Found by** a model testing the fixes of listings. It is what N1036's fix left.

**Cause.** `RoutedPorts.unprobed` excuses a route if its port carries a probe. A probe shows only that its own route has the right port.

**Not tried,** for lack of time.

**Test.** Its script in checks/known-bugs.
