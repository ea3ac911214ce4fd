# W6656: a denied port came into use, and was not listed for a minute

**Found by** a model that held the lists to `why`. On 64 devices `why` named the deny at once, while complete lists stayed empty.

**Cause.** "Unused" was kept by its age, for up to a minute.

**Fix.** Whether a pair has counted loss of the drop's kind is one of a finding's inputs. When it changes, the pair is asked about again.

**Test.** `WideIncidentsTest.aKeptShutPortIsListedOnceItIsUsed`.
