# W7215: `watch` skipped a missed outage whose place had failed again

**Found by** a model testing the fixes of `watch`. A spine dropped silently twice while it was stopped, and only the second time was sent. The fix of W6910 had brought it.

**Cause.** The present is now told first. An outage was news only if it ended after the last that was told with its id.

**Fix.** One that began during the pause, and ended before the last with its id began, is sent under an id of its own. Under the same id, its end would resolve an alert that still fires.

**Test.** `AnnouncerTest.aMissedOutageIsToldOnceAndLeavesALaterOneWithItsCauseFiring`.
