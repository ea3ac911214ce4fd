# W1122: a moved permit set unrelated outages apart

**Found by** a model testing the fixes of overlapping faults. The fix of W390 caused it, and no release had it.

**How it showed.** A discard that began in the window and took 80% was missing from a confirmed answer.

**Cause.** One outage that gave its permit away set all the older ones apart.

**Fix.** Only that outage is set apart.

**Test.** `MixedFiltersTest.aMovedPermitSetsOnlyItsOwnOutageApart`.

**Cost.** None.
