# C1233: a long resent feed was refused at a device that the backup lacks

**Found by** a model testing restores.

**How it showed.** `record` of a feed of over 256 KiB exited 2, on every run, at the progress line that opened a new device's second incarnation.

**Cause.** Such a line needed its device to have gone back to the backup's end, which a new device does not have.

**Fix.** [L1232's rule](L1232-another-devices-record-opens-an-incarnation.md) asks only for a line of the device. For a device's very first line, `record` repeats the input's first line, and the node [leaves it out](../decisions/a-devices-first-line-after-a-restore.md). Repeating 256 KiB to have it taken caused [L1312](L1312-record-vouched-for-a-kept-line.md).

**Tests.** `ResentFeedTest.aDeviceThatTheBackupLacks*`, which failed before, and `FeedTest.aDevicesVeryFirstLine*`.

**Cost.** One more request for a part with such a line.
