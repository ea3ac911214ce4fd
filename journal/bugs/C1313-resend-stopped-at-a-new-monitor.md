# C1313: a resend from the backup's last record stopped at a new monitor

**Found by** a model testing the fixes of restores. The fix of [L1232](L1232-another-devices-record-opens-an-incarnation.md) caused it.

**How it showed.** `record` exited 2 at a new device's first line, a progress line, and advised starting where the file did start.

**Cause.** `RestoreGuard` took that line only behind a record from before the backup's last.

**Fix.** Such a line is [left out](../decisions/a-devices-first-line-after-a-restore.md), which has the options and the cost.

**Tests.** `ResentFeedTest.aFeedGoesOnPastDevicesWithNoRecordYet*`. `BackupTest.aFeedThatIsSentAgain*` had caught it, but its assertion was reversed with L1232's fix. It is back.
