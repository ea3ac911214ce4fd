# W6658: late counts hid silent loss for good

**Found by** a model that held the lists to `why`. A source's counts came late while a spine dropped its packets. Later lists were complete and empty.

**Cause.** The sum that finds a leak's pairs was kept, though it had lacked those counts.

**Fix.** A sum that lacks counts which may yet come is made again.

**Test.** `WideIncidentsTest.silentLossIsListedOnceItsSourcesCountsHaveCome`.
