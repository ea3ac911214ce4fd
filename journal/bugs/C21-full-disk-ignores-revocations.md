# A node with a full disk served revoked credentials

**Found by** models checking the promises, running a stress test, testing the operator's tools and reviewing the design.

**How it showed.** `credential revoke` exited 0, and the node whose disk was full went on taking that credential's reads and writes. A test bed's
share let in a revoked credential too.

**Cause.** `Revocations.merge` believed a serial only after it had saved it. `GrpcLinks.Admission` checked the grant alone.

**Fix.** A node believes what it hears at once, and saves it when it can. Its reply says `unsaved` meanwhile, so it does not count towards the
majority that a revocation waits for, but still counts as heard from by a starting peer. Failing the reply was the first idea: with a third node down,
that keeps a restarted peer out of service. A share asks the cluster for the revocations every second, and checks them and the expiry on each call.

**Tests.** `RevocationsTest.aNodeThatCannotSaveBelievesAndDoesNotCountAsACopy`, `GrpcLinksTest`.

**Cost.** One new field in a peer's reply, sent only where 0.1.0 sent an error. One small request a second from each share.
