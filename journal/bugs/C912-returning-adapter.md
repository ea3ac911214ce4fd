# C912: an adapter that was cut off takes the switches back

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** The first adapter reopened all four switches after a cut of 20 s, and its replacement gave them up for good.

**Cause.** A loop learned of a takeover only from its own open device, and holds none between connections.

**Fix.** Before it opens a device again, a loop writes on `inventory`, which its adapter holds throughout, and waits until that is saved or refused.

**Test.** `AdapterLoopTest.oneThatWasReplacedWhileItsSourceWasAwayDoesNotTakeItsDeviceBack`.

**Cost.** One record and one round trip for each reconnection, which now needs the recorders of `inventory`.

**Not taken.** Only looking whether another loop has been superseded is a race: that news and the claim travel together.
