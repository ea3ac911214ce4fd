# L1255: an unknown device's kept line passes inside another device's resend

**Found by** a model fixing [L1232](L1232-another-devices-record-opens-an-incarnation.md), which has the options.

**How it shows.** One request resends a feed from before the backup's end, and also holds a kept progress line of a device that the restored cluster has never had. That device begins there, and its lost records are refused.

**Not fixed.** The bytes are those of a whole feed with a new, idle monitor. Dropping `goesBack` from `RestoreGuard` would end it, and refuse that feed.

**Test.** `ResentFeedTest.anUnknownDevicesKeptLineInAnothersResendKeepsNothingOut`, expected to fail.
