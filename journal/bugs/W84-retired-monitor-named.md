# A monitor that had left was named as lagging

**Found by** a model testing the fixes to diagnosis.

**How it showed.** An answer that was `in_flight` named, in place of the switch, a monitor that had left the inventory an hour before.

**Cause.** Such a doubt is put down to any device that was read and is behind. Only dead switches were excused.

**Fix.** A monitor is excused once it has left.

**Tests.** `SettledChangesTest.aDoubtIsNotPutDownToAMonitorThatHasLeft`. It was not seen to fail: it passed on an older build without the fix. The report's repro passes.

**Cost.** None.
