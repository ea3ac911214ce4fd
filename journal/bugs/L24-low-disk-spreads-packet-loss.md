# L24: one node short of disk made the others delete their packets

**Found by** a model stress-testing release 0.1.0, and by one checking its promises.

**How it showed.** After a rolling restart of the two healthy nodes, minute-old packets of 54 of 56 pairs were on no node.

**Cause.** A returning node fetched from either peer. If that peer had dropped the next entry, it skipped at once, and a skip expires all that the replica holds of the stream.

**Fix.** `Skips` allows a skip only when every other holder has shown that it cannot fill the hole, or is `lost`, and then to the lowest floor. Fetches say `only_if_next`, so a peer that cannot help sends only its floor. Each peer's first floor stands: floors rise all the time, and comparing fresh ones would make whichever peer was asked last lose, for ever. A peer's hash at its floor also confirms the same entries here, which used to be thrown away.

**Tests.** `EarlyExpiryTest`.

**Cost.** One more round trip for each stream whose start has expired, and one more block read for each piece of counts or packets that is copied; not measured. A node that needs a skip while a holder is down waits for it, by default two minutes at most. One new protobuf field.

## A hole that no holder can fill

That takes two nodes short of room, or one and a lost one. A stream had a floor and no holes, so the skip still expired the older entries here, which were the last copy.

**Fix.** A catalog now lists its `Holes`, and a skip adds one. It begins at the replica's confirmed mark: that is how far the replica vouched without the missing entries anyway, so blocks that are out of order do not matter.
Reads find the span `expired`, copies and backups stop at a hole and carry its times, and it joins the floor when what precedes it expires. A damaged block that no peer has any more becomes a hole too, where it used to take all before it.
After a crash, the hole also takes the blocks of the last half second, whose confirmation had not been saved: the peers no longer have the hash that would show them to be the acknowledged ones.

The entries before a hole must be sealed, and the protocol's thread must not wait for the sealer. So a skip over an unsealed tail only asks for that, and the copy is fetched again.

| Other way | Why not |
|---|---|
| A hole as an empty extent | Coverage would have to read the catalog's pages from the disk |
| A placeholder for each missing block, like a stub | Grows with what is missing, and older nodes could not copy it |

**Tests.** `RecoveryTest.aHoleThatNoPeerCanFillCostsOnlyTheHole`, which failed before, `HolesTest`, `EarlyExpiryTest.andCostsNothingThatCameBefore` and `BackupTest.packetsFromBeforeAHole*`.

**Cost.** A new kind of journal record, and the holes at the end of a manifest, both written only where there is a hole. One new field in `Copy`, and in a backup's pages. A skip can take one more fetch. Beyond 256 holes in a stream, the part before the oldest expires.
