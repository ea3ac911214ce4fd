# One error of the machine ended a node, or the map

**Found by** a stress test.

**How it showed.** An unreadable sector in the journal or a table stopped every start. A second and a half without a file descriptor ended a running
node. A power cut could leave the keepers without a leader.

**Cause.** A failed read of the journal was an error of the environment. Asking for the free space opened `/proc/mounts`, and any failure of the
store's threads was fatal. The keepers' log folder was never synced.

**Fix.** A sector that cannot be read counts as zeros, and so as damage. The free space is read without a descriptor, and a store that fails for lack
of one is opened again, for up to 30 s. The keepers sync their folder.

**Tests.** `RecoveryTest.anUnreadableSectorOfTheJournalIsDamage`, and `LoneNodeTest.aPassingLackOfFileDescriptorsOnlyReopensTheStore`.
`FolderSyncTest` watches a keeper's syncs with the JVM's flight recorder, and fails if they are taken out. It does not cover a follower's.

**Cost.** None known.
