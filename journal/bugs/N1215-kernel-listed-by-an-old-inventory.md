# N1215: a kernel that was listed by an old inventory was vouched for

**Found by** a model testing the clients and connectors.

**How it showed.** A rack grew, and its switch's `adapter kernel` had an old copy of the file, or waited for the cluster (since C1040's fix). A new host got a wrong permanent neighbour, and `no_fault` was complete.

**Cause.** What is selective depends on the inventory, and a listing did not say which it went by.

**Fix.** Both devices record a digest for each rack and switch (`InventoryParts`). An answer compares those of its two racks and of each switch on the way (`ListedInventories`).

**Rejected.** Holding the kernel's marks while its file differs: that cannot see an old copy. One digest of the whole file: any edit would make every pair incomplete until the last copy is updated.

**Test.** `BlindSpotsTest.aListingSpeaksOnlyForRacksThatItsInventoryHasAsRecorded`, `KernelListingTest.aListingSaysWhichInventoryItWentBy`.

**Cost.** A record for each rack whenever a kernel's recording begins, and one more round of reads for a `no_fault` on adapters. Neither was timed. Adapters of earlier releases record no digests, and are trusted as before.
