# W941: an `observed` share has drops that were counted while the switch's tables were unknown

Found by `RandomGapsTest`, seed 169: 19% for 48%, in a complete answer. The ledger laid a gap's counts beside the last known tables.

**Fix.** Those intervals are left out. Drops in them leave it open whether that switch's filters are in use, which makes such answers incomplete.

**Test.** `UnknownCountsTest.dropsUnderTablesThatAreNotKnownMakeNoShare`.
