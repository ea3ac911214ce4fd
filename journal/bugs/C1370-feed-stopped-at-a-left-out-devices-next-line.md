# C1370: a feed stopped at the next progress line of a device that was left out

**Found by** a model testing the fixes of restores. The fix of [C1313](C1313-resend-stopped-at-a-new-monitor.md) caused it.

**How it showed.** A resend with a new monitor's progress lines was acknowledged. The next `record` exited 2 at that monitor's next line, and did not save another device's record behind it.

**Cause.** `RestoreGuard` knew only for one request that it had [left a line out](../decisions/a-devices-first-line-after-a-restore.md). The writer knew for good that it was acknowledged.

**Fix.** The stream joins the resent feeds, which the nodes share and keep on disk. Its bare progress lines are then left out wherever they stand, until the device has a record. Earlier releases look there only for streams of the backup, so they pass over these.

The guard's last four bugs come from breaking one of two rules. Only a device's own lines may make a progress line be *saved* (L1232, L1312). What follows an *acknowledged* line, or a sound feed's first, may not stop the feed (C1313, C1370).

| Rejected on paper | Why |
|---|---|
| Save the line since the restore, behind the first | A writer that kept a line and carried on sends the same two, and its lost records would be refused |
| Leave out every such line that does not head its request, and remember nothing | The next `record` may begin with it. And a monitor that is new since the restore would never be told to begin with a record |

**P14 holds.** A line that is left out is no record, and saves no mark, so none can pass a missing record. The test sends records from before it afterwards, and they are taken.

**Test.** `ResentFeedTest.aDeviceThatWasLeftOutStopsNoLaterRequestUntilItHasARecord`, which failed before.

**Cost.** One entry in `resent.json` for each such stream, and a round to the peers before a refusal. A monitor that never has a record stays unknown, and so is never called lagging.
