# K13: `began` and `causes` depend on whether the window holds an older outage's beginning

**Found by** a model reading the journal.

**How it showed.** Port 80 is denied at second 30, and everything at 60. From second 5 the answer names both, with `began` 30. From 35 it names the second, with `began` 60, and lists the first as earlier.

**Cause.** `Choice` joins the outages that began in the window, and sets apart those that were there already.

**Fix.** Not fixed. Each answer is true of the outages that it is about, but the window chooses those.

**Test.** `NeutralChangesTest.alsoIfTheWindowLeavesOutTheBeginningOfAnOlderOutage` is expected to fail.

**Cost.** None.

**What failed.** Both rules that ignore the window were tried, on 380 tests of outages.

| Rule | Further tests that fail | Why |
|---|--:|---|
| Always set the older apart | 10 | Of two permits that were removed seconds apart, only the last is named |
| Join them, unless the older never worked | 18 | A quarantine from long ago lends its `began` and trigger to every later outage |

A fixed time between the beginnings was not built: it would be a threshold with no reason behind it.
