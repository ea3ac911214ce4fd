# An edited deny stayed `in_flight` if the app cites by key

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A deny was added and later widened. The answer was complete only if the app cited by id.

**Cause.** A citation by key need not have seen the newest version, so it gave no bound at all. The old entry's absence could then mean that
the line had never arrived.

**Fix.** Such a citation has seen at least the key's first version.

**Tests.** `SettledChangesTest.anEntryThatCitesByKeyHasSeenTheKeysFirstVersion`.

**Cost.** One more read for each citation by key of a late entry. Speed was not measured.
