# C7102: a backup failed if its host could not reach one node

**Found by** a model testing the fix of [L6407](L6407-backup-lacks-counts.md), which had caused it. No release has it.

**How it showed.** A firewall hid one node from the backup's host, and nothing had expired. `backup` exited 1 after a minute, and saved nothing.

**Cause.** It asked every replica about every device, and insisted on each that was up.

**Fix.** It asks the others only if one replica's streams skip an incarnation, or a page begins late. If a node that is needed and up stays silent, the backup is saved, and the exit code is 3.

**Test.** `HoldersTest`.
