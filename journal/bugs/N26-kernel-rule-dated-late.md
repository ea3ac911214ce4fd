# `adapter kernel` dated a rule late

**Found by** a model testing the clients and adapters.

**How it showed.** A window in a pause of 5 s, in which a new rule dropped every ping, was a complete `no_fault`.

**Cause.** An entry was dated when it was found, and the time before was then vouched for.

**Fix.** It is dated at the last listing that lacked it. A pause of 3 s between listings is a gap.

A routing daemon's route is the exception: dated back, it would come before the switch's own record of it, and pass for a stray one.

**Tests.** `KernelListingTest.aNewEntryCountsFromTheLastListingThatLackedIt`.

**Cost.** An entry makes answers incomplete up to a round before it came.
