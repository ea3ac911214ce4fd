# C08: input past a limit was parsed before it was refused

**Found by** a model reviewing release 0.1.0.

**How it showed.** One line of 16 MB, or a frame of 8 million empty batches, ended a node of 512 MiB. Keys of 20,000 fields ended one of 192 MiB after 810 records, and again at each `status`.

**Cause.** Limits were on bytes, and a parsed token or batch takes fifty times its bytes. Each key field of a stream's newest 2,048 records is indexed on the heap.

**Fix.** A line's bytes and tokens, and a frame's batches and fields (`FrameLimits`), are counted before anything is built. No valid record reaches the line's limits. A call's unread replies are bounded by their batches, where it was by frames.
Keys of over 64 fields were refused at first, and are now [not indexed](L41-wide-keys-of-0.1.0.md).

**Test.** `FrameLimitsTest`, `NodeTest#aLineThatIsRefusedIsNamedAndCostsNoneBeforeIt` and `AcceptanceTest#whatTheRecordersWouldRefuseThrowsAtTheCall`.

**Cost.** One pass over each frame's tags; not measured.
