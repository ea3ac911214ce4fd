# W941: an `observed` share has drops that were counted while the switch's tables were unknown

A model suspected it of `RandomGapsTest`'s seed 169, and a test then showed 52% for 10%, in a complete answer. The ledger laid a gap's counts beside the last known tables.
The guess was wrong about that seed. Its gap ends 2 s before the window does, so its share is the tables', as documented for under 100 counted packets.

**Fix.** Those intervals are left out. Drops in them leave it open whether that switch's filters are in use, which makes such answers incomplete.

**Test.** `UnknownCountsTest.dropsUnderTablesThatAreNotKnownMakeNoShare`.
