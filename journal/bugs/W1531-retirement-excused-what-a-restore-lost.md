# W1531: a retirement excused the time that a restore had lost

**Found by** a model testing restores. 1c5b57d has it too.

**How it showed.** A device was retired, backed up, started again and edited. In the restored cluster, to which it had returned, `changes` was complete and empty for that edit's time.

**Cause.** A retirement held until the next incarnation that the cluster has. The restore's gap lay inside the retirement's own, and could not be told from it.

**Fix.** Where an incarnation ends in an open gap and a restore lies before a next one that skips a number, the store adds a gap from the backup (`Origin.unknownBetween`).
A retirement excuses no gap that begins after its own (`Retirements`), in `changes`, `losses` and `impact`. An export keeps it as an empty incarnation, as it does a lost device's gap.

| Rejected on paper | Why |
|---|---|
| Doubt every retirement that a skipped number follows | Writers that number by the clock skip without a loss, and the time before the backup was complete in the source |
| End every retirement at the backup | A device that is gone for good would make lists incomplete for good. Like one that the backup lacks, it gets its gap when it returns |

**Test.** `RestoredRetirementTest`, which failed before. `losses` and `impact` have no test of this.

**Cost.** A retired device that truly stayed away until after the restore has that gap too, since nothing recorded tells the two apart. `status` lists one gap more.
