# L21: one flipped bit in a saved map was believed

**Found by** a model reviewing release 0.1.0.

**How it showed.** In a version it rolled the cluster back, to 0 of 100 devices. In a keeper's snapshot it did the same. In a name it made a shard `[a, b, a]`, and one node acknowledged alone.

**Cause.** `map.json` had no checksum, Ratis compares a snapshot's MD5 only when one comes from the leader, and nothing required a shard's nodes to differ.

**Fix.** A data folder's map has format 2, with the cluster's id and a CRC, and one of format 1 is rewritten at the first start. `MapMachine` compares the MD5, which is now written first, and a keeper that fails it joins anew. A shard's nodes must differ. A wrong map that gets through all the same deletes nothing: see [L11](L11-wrong-disk-is-wiped.md).

**Tests.** `NodeFilesTest.noFlippedBitInTheMapIsBelieved` flips every bit. `KeepersTest.aKeeperWithADamagedSnapshot*`.

**Cost.** A new format for `data/map.json`. Clients' files stay at format 1, since 0.1.0 refuses unknown fields, and no node acts on those.
