# W7187: a botched repair of an exemption hid the block

**Found by** a model testing the fixes to `why`, before they were released.

**How it showed.** An exemption was removed, so an older block took the packets. It was then put back with a mistyped switch. The removal and the mistyped line were confirmed as each enough alone, and the block was not named.

**Cause.** W6351's fix made the removal reachable behind the mistyped line. An edit was idle if it lost the same packets as the line's earlier text, but a removal did not count as such a text. So the two looked like several changes that each began a part of the loss, and those take an older cause's place.

**Fix.** A removal counts as an earlier text. The mistyped line is idle, and the removal is joint with the block.

**Test.** `CauseSearchTest.anExemptionThatIsPutBackMistypedIsNoCauseAndHidesNone`.

**Cost.** W58's test, `aRemovalIsFoundBehindALaterLineWithItsKey`, wanted the later line named beside the removal. That line changes nothing for the packets, so the test now wants the removal alone.
