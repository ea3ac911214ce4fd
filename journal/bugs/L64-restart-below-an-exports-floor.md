# L64: a later export hid a copy's unannounced restarts

**Found by** a model reading the fix to [L59](L59-later-export-expires-the-copy.md).

**How it showed.** A switch had restarted without a gap or a `restated` line, and had yet to record a route again. `why` about that time said `gap`. Once a later export with an `expired` line was recorded, it said `unexplained`, as a complete answer.

**Cause.** Coverage lists no such restart below its floor. L59 took the floor away for earlier questions, and the restart did not come back.

**Fix.** The store lists the restarts below a floor that only exports have made. A question drops those that lie below the floor which it is shown.

**Test.** `LaterExportsTest.aRestartThatHadYetToRecordItsTuplesAgainIsStillAGap`. The case was run on real nodes with and without the fix.

**Cost.** On such a device, a read from before such a restart checks with the peers, as one across a gap does.
