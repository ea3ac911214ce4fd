# N1216: an edit that the adapter refuses did not make `inventory` lag

**Found by** a model testing the clients and connectors.

**How it showed.** One edit grew a rack and mistyped a switch. A complete `no_fault` followed, with 3 of 16 pings lost.

**Cause.** The marks of `inventory` were limited only from the first look that found the file equal to the version in use. After a start on the old version there was no such look.

**Fix.** `RunningAdapter` limits them when the adapter has started, and again before each look, since the incarnation that follows a loss of records had the same hole.

**Test.** `RunningAdapterTest.theInventoryLagsUntilTheFileIsSeenToBeIt`.

**Cost.** None.
