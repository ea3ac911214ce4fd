# C1132: upgrading a node while another is down stops JSON writers

**Found by** a model testing upgrades. **Not fixed.**

**How it shows.** Of three nodes of 1c5b57d, c is killed. a is stopped cleanly and started on this release. JSON writers are put off until c returns, though no machine booted.

**Cause.** 1c5b57d keeps no anchor, so `DiskWitness` takes the first start on its disk for a boot.

**Why it stays.** By reading; nothing was built. A snapshot of a stopped node of 1c5b57d has the same note as its current disk, and neither has an anchor.
Trusting that note would reopen [L30](L30-old-disk-votes.md) for whoever puts back the snapshot that they took before the upgrade. It is the case in [the decision](../decisions/who-writes-after-a-boot.md).
The upgrade steps say to have all other nodes up.
