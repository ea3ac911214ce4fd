# W6649: loss between one rack's subnets was not listed

**Found by** a model that held the lists to `why`. `why 9 9` named the line, and the complete list was empty.

**Cause.** A rack and itself had no pair's number, so its counted drops were passed over.

**Fix.** Its counted loss gets a number, and `why` is asked.

**Cost.** The sweep still follows no packet within a rack, so such a pair is listed only if it sends.

**Test.** `WideIncidentsTest.countedLossBetweenOneRacksSubnetsIsListed`.
