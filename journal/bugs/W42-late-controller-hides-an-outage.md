# W42: a late controller hid the start of an outage

**Found by** a model testing the core.

**How it showed.** A leaf's last uplink failed, and the controller took the member out, which left no route. While its record was late, a window that ended in between was a complete `no_fault`, and later `cause`.

**Cause.** `Transients` joins two leaks only if a failure began the second. With the record missing it did not, and dropped the lack.

**Fix.** A transient whose packets another leak took over lacks whatever is missing to judge that one.

**Test.** `ReroutingTest.lossThatALateControllerOnlyMovedIsNoTransient`.

**Cost.** Such a window is incomplete until the controller has caught up.
