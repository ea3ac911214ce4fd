# C8150: every read of counts below their floor waited for all holders, and for a check

**Found by** a model running `scenarios/margin.yaml` on five machines.

**How it showed.** With ages of 6 minutes, the wait went from 29 ms at p50 and 211 at p99 to 105 and 1,920 once counts had begun to expire, and a storm had 1,003 questions refused. A question took 32 ms of CPU, and spent 256 ms in no round that the flight recorder showed.

**Cause.** Since [L74](records-unseen.md#l74), a read that reaches into expired counts asks every holder for its floor, and reads again from a fuller one, which first checks with its peers. That was meant for budgets. But replicas apply the age in their own time, so one is nearly always a few seconds fuller,
and every default window reached the floor. So the slowest node's replication thread set the pace of most questions.

**Fix.** No other copy is asked if the floor is as old as the longest `changes.age` of any node, which no other age may exceed. A floor of over twice that age was not set by the age, and is still compared. A fuller copy is read as it is, and checks with its peers only if that gives less. These rounds now have their event.

**Test.** `OtherCopiesTest.noOtherIsAskedForWhatIsPastEveryNodesAge` and the one after it.

**Cost.** Two nodes can differ, by the time between two steps of expiry, in whether counts that are past their age still show. Where a budget or a shorter `counts.age` sets the floor, a read below it still waits for every holder that is up.
