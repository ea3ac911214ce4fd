# A revoked credential went on working

**Found by** a model reviewing release 0.1.0.

**How it showed.** A runaway writer could not be revoked. A node that was removed while out of reach served revoked readers for good. Emptying a sole
node's disk undid a revocation. From reading: clients never checked a node's certificate, a starting node admitted nodes before it had asked, and
saved evidence could be read by all.

**Cause.** Revocations shared the queue of loads. A node's list counted as current for ever once it had been. Only data folders kept them.

**Fix.** - Revocations have their own threads.
- A node that its peers turn away, twice running, answers clients with 503 until they accept it again. Once would also catch an old connection just
  after a rotation.
- Every cluster folder keeps `revoked.json` (`KnownRevocations`). Nodes read it at their start, and each `credential` command sends all of it. A
  header on each reply tells `ClusterApi` when to fetch more.
- TLS refuses a server that the folder knows to be revoked (`UnlessRevoked`).
- A starting node holds other nodes' requests until it has asked its peers once. It cannot wait for a majority as it does for clients: it may need
  those requests to learn the map, and nodes of 0.1.0 answer only once they have heard from it.
- Evidence is written for its owner only. Spools already were.

**Tests.** `RevocationsTest`, `GateTest.aRevocationDoesNotWaitInTheQueueOfLoads`, `CredentialsTest`.

**Cost.** A new file in cluster folders, the header `fabricwise-revoked` and `GET /v1/revocations`. A start may hold peers' requests for up to 3 s for
each silent peer. A client reads one small file at each handshake.

**Not done.** A lease, by which a node stops serving when it has not heard its peers lately, would end the reads that a node serves while the others
are down.

## Agents

An agent refused a revoked node only if its folder had been told.

**Fix.** Its call says how many revocations it knows, and the node adds the others to its next reply, and each new one from then on. The agent keeps them in its folder. It also checks each reply against the certificate that its connection showed, since a handshake refuses only what was revoked before it.

**Tests.** `GateTest.anAgentLearnsOfRevocations` and `andBelievesNoMoreReplies*`. The first was the expected failure, but its `flush` returned before any node had replied. It now waits for the file. I did not run the second without the fix.

**Cost.** A new field, `FrameReply.revoked`, which only agents that ask get. After a node's rotation, agents connect to it anew.
