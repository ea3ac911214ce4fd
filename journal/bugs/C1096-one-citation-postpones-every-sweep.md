# C1096: one citation whose reads did not fit into memory postponed every sweep

**Found by** a model reading the sweeps' fixes.

**Cause.** A select also finds every longer key that begins alike. If that overflowed, the mark gave up, on every device and at every try.

**Fix.** The mark then pages through the cited device's old records, and keeps the versions that were current at such citations (`CitationScan`). Keeping the whole device would never have let its disk level off.

**Test.** `SweptAnswersTest.aCitationWhoseReadsDoNotFitIntoMemoryKeepsItsCauseAndHoldsUpNoSweep`.

**Cost.** One more reading of that device for each call that has such a citation. It keeps no neighbours, like one of a busy key.
