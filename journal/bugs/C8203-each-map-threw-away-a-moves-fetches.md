# C8203: each new map threw away the fetches of every move

**Found by** a model tracing why a drain stayed slow with a floor under its pace.

**Cause.** A new map gave up all fetches that were out, and a drain makes up to five maps a second. A busy node's replies then never counted. And `PieceSize` shrank its pieces to 16 KiB, since each took long whatever its size.

**Fix.** A map voids only what was asked of the shards that it changes. A move's piece is at least a quarter of a second at its least pace.

**Test.** `ByShardTest.aBusyNodeCopiesAShardWhileTheMapKeepsChanging`.

**Cost.** None measured. By itself it gained nothing in the run that led to it, whose fetches took a few milliseconds.
