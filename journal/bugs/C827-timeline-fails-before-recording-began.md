# C827: before recording began, the timeline was an error

**Found by** a model using the page in Chromium.

**How it showed.** Why about a window before recording began had "unknown parameter 'recording_began'" in place of the timeline.

**Cause.** The page passed a reply's whole `window` on as parameters, and that had gained a field. Four links did the same.

**Fix.** All five take only the two ends.

**Test.** faithful.spec.ts, "before recording began, the traffic is unknown". Its first form asked about racks that the inventory no longer lists, and so failed for another reason, with or without the fix.

**Cost.** None.
