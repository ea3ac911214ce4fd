# W960: `why` over under a second says that 0 packets were sent

Found by a model using the page. An open fault waits for no counts, so they were summed only up to the last second that had closed by the window's end, which was before its start.

**Fix.** The totals always have the interval in which the window begins, or are null. **Test.** `ListedLossTest.aWindowOfUnderASecondHasThatSecondsTraffic`. It costs nothing.
