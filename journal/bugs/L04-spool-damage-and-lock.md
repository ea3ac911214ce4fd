# L04: one flipped bit lost a whole spool, and a second opener ended its lock

**Found by** a model reviewing release 0.1.0.

**How it showed.** One bit in the third of four files cost all 6,000 records. A second agent in the process was rightly refused the spool, after which another process could take it.

**Cause.** A hole in a spool's numbers was taken to mean that all before it was acknowledged. The second agent closed its descriptor of the lock file, which on POSIX ends all of the process's locks on it.

**Fix.** Damage costs one run of about 4 KiB, which becomes a gap: see [spool-damage.md](../decisions/spool-damage.md). `SpoolLock` keeps one descriptor for each lock file in the process, and never closes one that is locked.

**Test.** `SpoolDamageTest`, and `SpoolOwnerTest#aSecondOpenerThatIsRefusedLeavesTheFirstItsLock`, which asks from another process.

**Cost.** None.
