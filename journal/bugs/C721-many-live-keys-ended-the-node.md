# C721: a device with millions of live keys ended its nodes, at every start

**Found by** a model testing overload. One device inserted ever new keys. A 256 MiB node ran out of heap, and did again after each start.

**Cause.** To write a live set, `StateIndex` put every live key of the stream in one table, charged to nothing. The job stayed due until it had succeeded.

**The fix.** `LiveRows` keeps its table within an eighth of the heap. If the keys do not fit, it takes them in two or four parts by hash. If they still do not, no live set is written, and the next try comes when the rows since the last have doubled.
A live set is only a shortcut, so reads find the same.

**Not taken.** Parts without limit: each is a pass over the rows, so the work would grow with the square of the keys, and hold up the merges of every other stream.

**Test.** `StoreHeapTest`, `MANY_LIVE_KEYS`: two million keys in 96 MiB, read back all along. Run for 15 minutes, the script's node took 256 million.

**Cost.** Past 3 million live keys of one device for each 256 MiB of heap, a select opens all of a key's versions since the last live set. From a quarter of that, a live set takes several passes.
