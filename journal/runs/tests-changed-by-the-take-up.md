# The tests of ca6e27d9 that the work of 0250e296 changed

A model that had not made the merge read every hunk that removes or alters a line of a test of ca6e27d9: 33 files, and one that was deleted. None had to be restored.

| Test | What changed | Verdict |
|---|---|---|
| `LossSearchTest` | A day's window in a large fabric was refused. It now must list exactly the broken pair | Follows a feature, and asserts more |
| `RealFrrTest` | An unknown policy named only `bgp_route_missing`. It now must name exactly its two lines, and still be incomplete as `unrecorded` | Follows likely causes. A complete answer still fails |
| `GateTest` | Readers reach `incidents` and `check`, and monitors `incidents/metrics`. The page's token may `POST` to `check` | Follows the new routes. Every other `POST` must still get 403, and `check` writes nothing |
| `SelectCacheTest` | `isUnchanged` became `inMemory` | As strict. "Not past the mark" is now that memory's coverage equals the read's, and a test of old marks is added |
| `FewKeysTest`, `RecoveryTest`, `SealedBlocksTest` | Blocks hold up to 1,024 records and not 256, so the set-ups write more or flush in between | The same assertions, on the same layout of blocks |
| `SharedAnswersTest` | The fake node has tables in memory, and earlier questions are asked again | Stricter, with over twice the questions |
| `ForwardingIndexTest` | More reads count as going to the store | Stricter |
| `MessageFuzzTest` | Proposals are fuzzed in their plain form, since a checksum stops any change to a flat one | It fuzzes what it did. Flat batches with a right checksum are not fuzzed here |
| `ChoiceOfNodeTest`, `FakeCluster`, `Delivery`, `Rig`, `PipelineTest`, `WorkersTest` | The fakes can do more, packets are delivered too, both ways of matching are compared, and one scenario is added | The old cases are as they were |
| `TestBedTest`, `LoneNodeTest`, `BlindSpotsTest`, `StatedEndTest` | Better messages, and helpers moved | The same conditions |
| `ProberTest`, `FullBufferTest`, `ChangeSearchTest`, `ListsDuringRestartsTest`, `CertificatesTest`, `DirectLinkTest`, `CopyOrStoreTest`, `FeedTest`, `FollowedHistoryTest` | Signatures, with the old values | Unchanged |
| Three benchmarks | A comment | Unchanged |
| `SharedInputsTest`, deleted with its class | It checked that a table is read once for all moments, and that what a practice question pretends reaches no other | The first was speed, of a cache that is gone. The second now holds by construction: `Drill` makes a `Diagnoser` of its own, and findings are shared only within one |

`FlatBatchesTest` is new, so its exemption of two fields that no proposal carries, a spool's note and a backup's `absent`, weakens no test of ca6e27d9.
