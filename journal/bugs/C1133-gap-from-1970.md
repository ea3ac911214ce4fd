# C1133: a new device of a restored cluster gets a gap from 1970

**Found by** a model testing the fixes of old disks.

**Cause,** by reading. L950's fix numbers an agent's incarnation by the clock after a boot, and the restored cluster takes that number for a lost JSON writer's.

After L1131's fix the script passed, but the bug was still there: with both nodes booted, the agent was sent on to the time in microseconds, which is no restore's number either.

**Fix.** In a restored cluster that number is rounded down to one that ends in the same six digits as the restore's. `Origin` both makes such numbers and knows them.
Taking every higher number for an agent's was rejected: JSON writers are told to use one, and would lose the gap over history that they had loaded.

**Cost.** Such an agent may wait a second longer. One JSON writer in a million that numbers by microseconds passes for an agent.

**Test.** `RestoredAndBootedTest`, which failed before. It replaces the script in checks/known-bugs.
