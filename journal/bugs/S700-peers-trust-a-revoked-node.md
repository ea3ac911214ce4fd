# S700: connections to a revoked node stayed in use

**Found by** a model testing credentials.

**How it showed.** 10 s after `credential revoke c --force`, 6 of its peers' 14 connections to it were open, and a later revocation reached it.

**Cause.** Only inbound connections were watched. A server was judged in a full handshake alone, so not even a resumed session looked again.

**Fix.** Every gRPC channel and direct link has a `ServerWatch`, and resumed sessions are judged too. The JDK's HTTP client can forget neither one connection nor one session, so `WatchedHttpClient` replaces it whole when a certificate that it accepted ends, and fails only the requests to that server. An agent also believed the revocations in a revoked node's reply before it looked at the sender.

**Test.** `CertificatesTest.aRevocationClosesAConnectionInUse` and `aRevokedServerGetsNothing*`. Four of the seven failed before.

**Cost.** After a node's rotation, its peers connect to it anew, and requests under way to it are repeated. On Java 17 an idle HTTP connection to a revoked node is unused at once, but closes only when it is collected.

**Not built.** Closing the `SSLEngine` from the trust manager is shorter, but leaves a dead connection in the JDK's pool, so that a POST would fail after every rotation.

`GateTest.andBelievesNoMoreReplies*` had a sole node revoke itself through the folder that it runs from. That folder now disbelieves the reply, so the test asks from another.
