# A citation by key was resolved wrongly, or not at all, after a sweep

**Found by** a model testing the core, and one reading the docs on storage.

**How it showed.** During a sweep, or afterwards on a node that had missed it, a complete `explain` named an older version as the cause. The other way
round, a cause that was kept read as `expired`.

**Cause.** A sweep left no trace of when a kept version had been replaced. So the reader guessed from the citing record: it trusted a device's own
keys, which is wrong if that record is doomed too and comes from a cache, and distrusted all others.

**Fix.** The stub of a version that replaced a kept one names that one, and so dates its end. A select that asks for removals leaves out a version
that had ended, and a citation gets the exact version or `expired`, whichever cache or replica gave the citing record. The coverage says `dated` when
that holds. Such selects below the floor are not narrowed from wider ones.

| Other way | Why not |
|---|---|
| Remove citing records before their causes, and empty the caches first | Does not reach a node that is away, or an old disk |
| Note which records each mark has seen | State on the citing side, which must agree with every replica of the cited side |
| Keep each kept version's successor | The reader cannot tell it from a version that was kept for its own sake |

**Tests.** `SweptCopiesTest.aCitationByKeyGetsTheVersionOfItsTimeOrNone`, and the citations in `ReadsDuringSweepsTest`.

**Cost.** Each replica reads a stream's old records once more when it sweeps (not measured), and stores about 40 bytes for each such stub. Store
version 5. On a device that 0.1.0 has swept the dates are lacking, so there a kept cause that another device cites by key can still read as `expired`.
