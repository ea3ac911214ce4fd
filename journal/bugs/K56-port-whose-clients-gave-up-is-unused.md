# K56: a port whose clients gave up reads as unused once another is reopened

Noted by the model that designed [the ledger](../decisions/whose-drops.md), as its price. Two ports are shut together, one's clients give up, the other is reopened, and the packets have expired.

**Cause.** Silence right after the drops cleared the port that stayed shut of all of them.

**Fix.** It does so only if the counter never fell before that, since it would have when clients gave up. Otherwise the answer is incomplete.
A test for a significant fall was not chosen, since a small client would hide in a large one's noise. Nor was dropping this evidence, which made 200 of 1,140 classes unknown against 145.

**Test.** `UnknownCountsTest.aPortWhoseClientsGaveUpIsNotClearedByTheReopeningOfAnother`.

**Cost.** Uneven traffic nearly always falls somewhere. Once its packets have expired, an allow-list whose forgotten permit was added is then no longer called unused.

**What is left.** If the other port's drops rise by as much in the very second in which the first one's stop, the counts are those of one port alone, and it still reads as unused.
`UnknownCountsTest.norIfTheOthersDropsTookOverInThatVerySecond` is expected to fail.

**Tried again.** Those counts are the very ones of a forgotten permit that is added, so only dropping the evidence of a later silence helps. With that the test passed, but four tests of such repairs turned incomplete,
and `MixedFiltersTest.anOutageThatIsOverIsNoEvidenceForAnIdleQuarantine` turned wrong. It was undone.
