# N56: a slow listing of the kernel was repeated for each bridge, and left gaps

**Found by** a model repeating the tests on real Open vSwitch beside other load.

**How it showed.** With six bridges on a busy host, `adapter kernel` kept saying that the kernel was not listed for some seconds, although it was listing it all the time.

**Cause.** A listing was shared only for half a second from its start. Once it took longer, each bridge made its own in turn, and so waited six listings between two of its looks.

**Fix.** The half second counts from its end, so all who waited for it take it (`SharedListing`).

**Test.** `SharedListingTest`, in virtual time, which failed before.

**Cost.** None. A slow host is listed less often.
