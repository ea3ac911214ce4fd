# C1575: a node that was paused during a sweep shows an expired cause as it resumes (open)

**Found by** a model checking the promises after the last fixes, at 1b630578. It is a rest of K4.

**How it showed.** Requests waited in the paused node's sockets. It answered 41 of 48 by id, and 12 of 48 for a cause, with the record that its peers had swept. A second later that was gone. It was the true record.

**Cause,** by reading. `SweepNews` counts on a pong before any answer, which holds only after a start. After a pause, `Routes` works out the answer first, and then checks only the pong's clock.

**Not fixed, for lack of time.** Left to try: work the answer out again if that pong has a later sweep.

**Test.** Its script in checks/known-bugs is expected to fail.
