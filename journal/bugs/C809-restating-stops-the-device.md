# C809: restating one dropped aggregate stopped its device

**Found by** a model testing shedding.

**How it showed.** A device with a long name dropped a tuple that cited 4,000 keys. Restating it threw, and nothing later was restated.

**Cause.** Each key became the gap's id, which is longer, after the size had been checked.

**Fix.** The gap is cited once, and the record is checked as it will be restated, before anything is numbered.

**Test.** `LedgerTest.aDroppedAggregate*`.

**Cost.** None.
