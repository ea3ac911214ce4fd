# L1312: `record` vouched for a kept progress line with its input's beginning

**Found by** a model testing the fixes of restores. The fix of [C1233](C1233-resent-feed-refused-at-a-new-device.md) caused it.

**How it showed.** One `record -` carried a resend, and later a kept progress line of a device that the backup lacked. It exited 0, and that device's lost records were refused for good.

**Cause.** `Feed` sent the refused line again behind the input's beginning, and so built the request of [L1255](L1255-kept-line-in-anothers-resend.md).

**Fix.** Such a line is [left out](../decisions/a-devices-first-line-after-a-restore.md), which has the options and the cost.

**Tests.** L1255's, and `FeedTest.aDevicesVeryFirstLine*`.
