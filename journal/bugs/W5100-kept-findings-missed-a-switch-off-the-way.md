# W5100: the kept findings of a past loss missed a switch off the way

**Found by** reading `SharedFindings` for the hole of [W4812](W4812-grounds-missed-an-entry-read-earlier.md), and then reproduced.

**How it showed.** Undoing an old line would have brought a permit, if a port of a spine was down. The packets had left that spine earlier in the window, and its records were late.
A node that was asked before they arrived named one cause, and went on doing so afterwards. Any other node then named both.

**Cause.** `ReadSet` noted the devices that a search read from the history, and those that its traces reached. But a rule's lookup is served from the trace's tables if they are at hand, which is neither.

**Fix.** The findings also rest on every device that the question had read by then. They are not kept while one of those is behind.

**Left.** The first answer was complete, though the late spine changes it: [W5101](W5101-a-late-device-can-hide-a-joint-cause.md).

**Test.** `SharedFindingsTest.alsoWhenASwitchThatOnlyAnIdleReplayHasReadCatchesUp` fails without the fix.
