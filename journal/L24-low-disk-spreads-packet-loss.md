# L24: one node short of disk made the others delete their packets

**Found by** a model stress-testing release 0.1.0, and by one checking its promises.

**How it showed.** After a rolling restart of the two healthy nodes, minute-old packets of 54 of 56 pairs were on no node.

**Cause.** A returning node fetched from either peer. If that peer had dropped the next entry, it skipped at once, and a skip expires all that the replica holds of the stream.

**Fix.** `Skips` allows a skip only when every other holder has shown that it cannot fill the hole, or is `lost`, and then to the lowest floor. Fetches say `only_if_next`, so a peer that cannot help sends only its floor. Each peer's first floor stands: floors rise all the time, and comparing fresh ones would make whichever peer was asked last lose, for ever. A peer's hash at its floor also confirms the same entries here, which used to be thrown away.

**Tests.** `EarlyExpiryTest`.

**Cost.** One more round trip for each stream whose start has expired, and one more block read for each piece of counts or packets that is copied; not measured. A node that needs a skip while a holder is down waits for it, by default two minutes at most. One new protobuf field.

**Not done.** A stream still has a floor and no holes. If no holder has the hole, which takes two nodes short of room, or one and a lost one, the skip still expires the older entries here. They read as `expired`.
`RecoveryTest.aHoleThatNoPeerCanFillCostsOnlyTheHole` shows it, and is expected to fail. Two ways were worked out on paper, and neither was built. A hole as an empty extent needs
holes in coverage, copies, backups and the trimming of packet files, and the time from which the hole runs, which blocks that are out of order do not give. Keeping the old extents for questions alone would help only on that one replica, and be in no backup.
