# W765: one flipped bit in `restored.json` vouched for lost records

**Found by** a model testing disks and restarts.

**How it showed.** A digit of a mark changed on one node. It took a progress line that the others refused, and all then gave a complete list without a lost record.

**Cause.** The file had no checksum.

**Fix.** `CheckedFile` gives it a format and a CRC-32C. A mismatch is damage that names the file, so the node is refilled and learns the origin from its peers. An older file gets its checksum when the store opens.

**Tests.** `RestoredOriginTest.anyFlippedBitIsNoticed`, for every bit of the file.

**Cost.** A whole refill for one small file.

**What failed, and what is left.** Dropping only the file was rejected on paper: a node that has run takes a missing origin for "not restored" until it hears a peer.
