# N91: a bounced port with BFD on one end stayed down for certain

**Found by** a model testing the fix of [N85](N85-shut-port-said-to-have-carrier.md), which brought it.

**How it showed.** After the port went down and up, a loss that no probe could meet was named completely, though the switch forwarded.

**Cause.** A port that had been known to be down was not doubted again.

**Fix.** N85's fix was undone.

**Test.** `OriginsTest.butStaysOneOnceThePortIsUpAgain`.

**Cost.** N85 is open again.
