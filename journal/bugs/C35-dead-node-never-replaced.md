# C35: after a shutdown, a node that stayed dead was never replaced

**Found by** a model testing the fixes to the store and the map.

**How it showed.** Four nodes were stopped in turn under load, and the last did not return. The map had no leader, and half the devices could not record.

**Cause.** The fix of [L30](L30-old-disk-votes.md) kept a disk that nobody could vouch for out of the keepers too. Only the keepers can mark the missing node as lost, so the doubt never ended.

**Fix.** Only a copied folder keeps its keeper waiting. The missing node is then replaced as usual, and the log says what the node waits for.

**Tests.** `OldDiskTest.aDiskThatNobodyCanVouchFor*`.

**Cost.** The devices that need that disk still wait until the missing node is replaced, by default two minutes.
