# C968: the mark took minutes over one busy key

**Found by** a model testing the fixes of the sweeps.

**How it showed.** 4,000 citations of a key with 4,000 versions in 8 s held up every sweep for over 69 s, where 1c5b57d took 4 s. The fix of [L601](L601-sweep-swaps-a-cause.md) had caused it.

**Cause.** Each citation read every version within 9 s, and compared each with all the others.

**Fix.** The mark reads at most 257. Beyond that it keeps the clocks' version alone, and the citation reads as `expired`. Versions are compared only once one has the entry's value.

**Tests.** `SweptAnswersTest.ofABusyKeyTheMarkReadsOnlyAFewVersionsForEachCitation`.

**Cost.** Of a key with over 256 versions in 9 s, a cause that was not the clocks' version is not kept.
