# N68: an edit of the inventory made the kernel's adapter forget what had gone

**Found by** a model working on [N69](N69-gone-before-the-kernel-was-listed.md), by reading.

**How it showed.** A port that has left a rack's bridge, or a gateway that has gone, makes `no_fault` incomplete. After any edit of the inventory it no longer did.

**Cause.** An edit makes a new adapter, which began with no memory.

**Fix.** The command keeps the memory, and hands it to each.

**Test.** `KernelListingTest.anAdapterThatBeginsAgainForAnEditedInventoryKnowsWhatHasGone`, which failed before. It hands the memory over itself, so the command's part is not tested.

**Cost.** Only a restart or `--harmless` clears a port that is gone for good.
