# C1133: a new device of a restored cluster gets a gap from 1970

**Found by** a model testing the fixes of old disks.

**Cause,** by reading. L950's fix numbers an agent's incarnation by the clock after a boot, and the restored cluster takes that number for a lost JSON writer's. The script has not been run since L1131's fix changed the restore's numbers.

**Not tried,** for lack of time.

**Test.** Its script in checks/known-bugs.
