# N80: a kernel's route was recorded as gone while it stayed

**Found by** a model reading the kernel adapter.

**How it showed.** Where a route leads is worked out from the inventory's ports, and changes when one of them loses its last route. A selective route then left the records, and no longer kept `no_fault` incomplete.

**Cause.** The new value was recorded first, and the removal of the old one took their common key.

**Fix.** An entry that is replaced is not removed.

**Test.** `KernelListingTest.aRouteStaysRecordedWhenItIsFoundToLeadElsewhere`.

**Cost.** None.
