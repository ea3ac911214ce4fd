# C16: a mistyped address ended every node

**Found by** a model reviewing release 0.1.0.

**How it showed.** `node add d=127.0.0.256:7170` exited 0. All nodes ended, and again at each start, and the log advised emptying the data folder.

**Cause.** `ClusterMap` took any host of harmless characters. gRPC and `HttpRequest` throw on those that `java.net.URI` does not take for a server.

**Fix.** `Member.checked` asks `URI`, in the command and again on the leader. A stored map stays readable: such a member gets port 0 on loopback, so it is simply down and can be removed. The message of a crash no longer advises emptying anything.

**Tests.** `ClusterFolderTest.anUnusableAddress*`.

**Cost.** Host names with an underscore are refused. They never worked.
