# W6651: `impact` ran 900 s past the revert

**Found by** a model that held the lists to `why`. All of 6,000 packets were lost. It said "6,000 of 186,000", and was incomplete for a restart five minutes later.

**Cause.** Loss can outlast its change, so the default window always had 15 minutes more.

**Fix.** That time is still searched. The list is then made again up to a second after the change's life or its last loss, for the pairs that were hit or lacked something. A line that is named by its number and has been removed is searched up to now, since its removal may do harm too. If it lost anything, its list ends likewise. Trying a short window first would miss a loss that begins only after the revert.

**Cost.** The pairs that a reverted change hit are traced twice.

**Test.** `LossSearchTest.andEndsWithItsLoss`.
