# L3100: a machine that was put back with its memory voted against an acknowledged record

**Found by** `OldDiskTest.norOneOfARunningNodeWhoseClockWentBackWithIt`, when a change to catching up shifted its timing. The test had passed by winning a race.

**How it showed.** a and b acknowledge a record, and b dies before it has saved the confirmation. a is put back to a snapshot with its memory. Before it finds that out, it writes another record under that id, tentatively, and c copies it.
When b returns, a sees b's lock, cannot fit it, and takes its debt as paid. a and c then lock and confirm the other record. Usually b proposed its own version first, and both gave way.

**Cause.** Only a disk that nobody vouched for gave up its tentative version for a peer's lock. This one was vouched for, since its generation had by then passed the one that b remembered.

**Fix.** A disk that may be a snapshot also drops what is tentative, before it votes on the device again. Between two firm versions it does as before, since abstaining there would make each boot beside a clone wait for an operator.

**Test.** `OldDiskTest.norDoesItVoteAgainstTheLockThatItsLostVoteIsIn` loses b's proposals. It was not run on ca6e27d, which has the same rule.
