# W1352: a repair that deletes and then adds hides the cause

**Found by** a model testing the fixes of the adapters.

**How it showed.** On Open vSwitch, a route's line was changed to `drop`. Its repair was deployed by `del-flows` and, 1.5 s later, `add-flows`. The answer was a complete `unexplained` (2 of 2 at 8d13d32).

**Likely cause.** The loss ends with a moment of `no_route`, and the diagnosis explains that last state. This is judged from the answers alone.

The [attempt at N1220](N1220-held-removal-never-recorded.md) spread it to commands 50 ms apart, and once in six runs the repair itself was blamed. That attempt was undone. No fix was tried for the older form.

**Test.** It is open. Its script is in checks/known-bugs.
