# L1232: another device's record let a kept progress line open an incarnation

**Found by** a model testing the fix of [L1121](L1121-kept-line-opens-an-incarnation.md).

**How it showed.** A writer repeated a quiet device's latest record, as a refusal had told it to. Its other device's kept line then began an incarnation, whose lost records were refused for good.

**Cause.** `RestoreGuard` took any device's last record in the backup for proof that all of the request was a resend.

**Fix.** One method decides whether a progress line may open a stream, by that device's own lines: one before it, or its first record after it and not dated earlier.

A device's very first line has nothing to follow. This fix took it if the request went back beyond the backup's end, which caused [L1312](L1312-record-vouched-for-a-kept-line.md) and [C1313](C1313-resend-stopped-at-a-new-monitor.md). It is now [left out](../decisions/a-devices-first-line-after-a-restore.md).

**Test.** `ResentFeedTest.anotherDevicesLinesOpenNoIncarnation`, which failed before.
