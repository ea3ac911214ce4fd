# A caller with no credential ended a node, or locked everyone out

**Found by** a model reviewing release 0.1.0.

**How it showed.** 10,000 unread requests for the page's script, or unfinished bodies on a unary gRPC route, used up the heap. 3,200 sockets that
never began TLS took every connection.

**Cause.** Only connections that had shown a credential were counted, and no requests at all. Armeria gathers a unary call's body before any decorator
runs.

**Fix.** `Strangers` holds every connection from its accept until it shows a credential or a session.

- They share a quarter of the connections and 128 unsent replies. Past either the oldest is closed. Refusing the newest would lock everyone out, since
  every connection begins as a stranger, and a time limit alone only sets how fast one must reconnect.
- Each may send 64 KiB, unless TLS has shown a certificate. At half of that an anonymous reply ends the connection in good order, so that a health
  check which keeps it open never fails.
- Any connection has at most 1,024 streams, or 2,048 pipelined requests.
- `Gate.beforeTheBody` declares the gRPC routes as streaming their requests, so the gate decides on the headers.

**Tests.** `ConnectionsTest`: `aCallerThatAsksOnAndReadsNothingIsCutOff`, `aStrangersUnfinishedBodyIsNotKept`, `socketsThatNeverBeginLockNobodyOut`,
`aHealthCheckMayAskForEver`. `GateTest.aUnaryCallIsRefusedBeforeItsBodyComes`.

**Cost.** Two short locks for each request (not measured). A browser's connections now count towards its credential's share. A flood that opens a
quarter of the limit within one handshake's time can still delay new connections, but not those that are open.
