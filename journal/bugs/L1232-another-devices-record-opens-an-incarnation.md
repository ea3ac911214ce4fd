# L1232: another device's record let a kept progress line open an incarnation

**Found by** a model testing the fix of [L1121](L1121-kept-line-opens-an-incarnation.md).

**How it showed.** A writer repeated a quiet device's latest record, as a refusal had told it to. Its other device's kept line then began an incarnation, whose lost records were refused for good.

**Cause.** `RestoreGuard` took any device's last record in the backup for proof that all of the request was a resend.

**Fix.** One method decides whether a progress line may open a stream, by that device's own lines: one before it, or its first record after it and not dated earlier.

A device's very first line has nothing to follow, and a new monitor may have no record at all. Its whole feed, sent again, has the same bytes as another device's resend with a kept line behind it.

| For that line | Trouble |
|---|---|
| Always refuse it | `record` of a whole feed stops for good at each such monitor, which is C1233 |
| A field that says "this is my first line" | Writers that follow the manual stop. `record` would have to guess when to add it |
| **Take it if the request repeats a line of the backup that a writer who carries on never would** | Chosen. What is left is [L1255](L1255-kept-line-in-anothers-resend.md) |

**Test.** `ResentFeedTest.anotherDevicesLatestRecord*`, which failed before. `BackupTest` demanded that a new device's line pass behind another's latest record, and now that it is refused there and taken behind the resend.

**Cost.** Over HTTP, such a first line needs one more old line in its request.
