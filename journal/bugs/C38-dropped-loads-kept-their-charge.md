# C38: a node that reopened its store could refuse every load

**Found by** a model reviewing release 0.1.0.

**How it showed.** Only in a test: with eight large loads queued when the store closed, none fitted afterwards.

**Cause.** The budget for the bodies of loads was static. The workers drop their queue when the store is closed, so those loads never gave their share back, and a node reopens its store in the same process.

**Fix.** The budget belongs to the routes, and ends with their workers.

**Tests.** `RoutesTest`.

**Cost.** None.
