# C1486: a gap in which an older fault ended can leave a later link failure incomplete

**Found by** a model comparing random histories' answers with 8d13d32's. **Open.**

**How it shows.** The cause, the trigger and the loss are right, and the answer lacks the gap. It takes the older fault, the gap, and a permitted port that nobody uses: without any one of them the answer is complete.
8d13d32 was complete for the history that was found, but is incomplete too for the shortest one.

**Cause,** traced only in part. The lack is that of the gap's counts. The guess is that `Traffic.use` cannot tell whether the idle port was used while the older fault took its packets, which does not matter to the link.

**No fix was tried.**

**Test.** `checks/known-bugs/C1486-old-gap-leaves-a-link-failure-incomplete.py`, which is expected to fail.
