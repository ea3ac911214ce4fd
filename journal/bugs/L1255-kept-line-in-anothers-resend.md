# L1255: an unknown device's kept line passes inside another device's resend

**Found by** a model fixing [L1232](L1232-another-devices-record-opens-an-incarnation.md).

**How it shows.** One request resends a feed from before the backup's end, and also holds a kept progress line of a device that the restored cluster has never had. That device begins there, and its lost records are refused.

**Cause.** The bytes are those of a whole feed with a new, idle monitor, and `RestoreGuard` took them for that.

**Fix.** Such a line is [left out](../decisions/a-devices-first-line-after-a-restore.md), which has the options and the cost.

**Test.** `ResentFeedTest.anUnknownDevicesKeptLineInAnothersResendKeepsNothingOut`, which failed before.
