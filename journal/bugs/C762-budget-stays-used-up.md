# C762: a used-up budget stayed used up for good on a small disk

**Found by** a model testing disks and restarts.

**How it showed.** With under 768 MiB free, nearly all changes expired, and the nodes went on refusing every change, even on larger disks.

**Cause.** Compaction was skipped in silence for want of spare disk, and the flag that asked for it had been cleared.

**Fix.** `Reclaimer` keeps the work owed until it is done, for sweeps, counts and moved shards alike, and logs why it waits. A node that refuses changes may use all but half its reserve, and tries in a tenth of its time. A start counts as owing, so nothing needs saving.

**Tests.** `ReclaimerTest`.

**Cost.** A node that is over its budget compacts once after each start. While it does, old packets may go to make room.

**What failed, and what is left.** The first test could pass or fail by chance: RocksDB drops a file by itself once all its blocks are dead. It now holds one that stays.
