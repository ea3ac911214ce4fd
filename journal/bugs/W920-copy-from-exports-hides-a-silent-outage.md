# W920: a copy from exports gave `no_fault` for a silent outage

**Found by** a model testing exports, restores and upgrades.

**How it showed.** It also blamed an innocent line, complete and confirmed, for a pair that had lost nothing.

**Cause.** An export has no counts, and did not say that there were any. A switch without counts is judged by its tables alone.

**Fix.** The progress line of such an incarnation has `"without": "counts"`. Recording it first makes an empty stream of counts with a mark that no writer gives, and that reads as expired as far as the state goes. It is replicated and backed up like any stream.

**Tests.** `ExportedCoverageTest.countsThatTheSourceHadHaveExpiredInTheCopy`.

**Cost.** Earlier releases refuse the new field. Exports that they made still say nothing.

**What failed, and what is left.** A gap record was rejected on paper, since it would take an id of the device's.
