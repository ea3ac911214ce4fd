# C935: a caller who hung up was logged as an error of the node

**Found by** a model that ran `StoredDataTest` on a busy machine. It failed once, since a node's log had `ERROR Routes: A request failed`, with `ClosedSessionException`.

**Cause.** A connection that closes before the request's body has been read fails that read, and `Routes.failure` took every unknown failure for the node's own. Who hung up was not traced.

**The fix.** A cancelled stream is neither logged nor status 500. It costs nothing.

**Test.** `RoutesTest.aCallerWhoHangsUpIsNoErrorOfTheNode`.
