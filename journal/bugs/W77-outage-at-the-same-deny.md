# W77: an outage vanished if its entry still dropped other packets

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A permit above a deny was removed and put back. The minute in which every packet was lost was nowhere in the answer. Nor was a total outage while its repair had reached only some paths.

**Cause.** Only a leak that ended could end an outage, and here one leak grew and shrank.

**Fix.** That of [W68](W68-total-outage-shrinks-to-half.md): an outage also ends where fewer headers are lost. Now it ends too where a line or deploy lessens the share. A failure that only spreads the packets otherwise ends none.

**Test.** `SpellsTest.norByAnEntryThatGoesOnDenyingTheRest` and `anOutageThatARepairHasBegunToLessenIsListedWhole`.

**Cost.** A drain that lessens a fault's share lists the time before it too.
