# K56: a port whose clients gave up reads as unused once another is reopened

Noted by the model that designed [the ledger](../decisions/whose-drops.md), as its price. Two ports are shut together, one's clients give up, the other is reopened, and the packets have expired.

**Cause.** Silence right after the drops cleared the port that stayed shut of all of them.

**Fix.** A later silence clears nothing. Only recorded packets, or a silence before the drops, do.

**Tests.** `UnknownCountsTest.aPortWhoseClientsGaveUpIsNotClearedByTheReopeningOfAnother` and `norIfTheOthersDropsTookOverInThatVerySecond`.

**Cost.** Without recorded packets, the answer about a forgotten permit that was added is incomplete: its counts are the very ones of this bug.
With W1266's fix, 34 of 600 `why` answers about random filters are incomplete, and 26 were. Three tests of such repairs now record their dropped packets, and assert what they did.
`AllowListEditsTest.whichCountsAloneDoNotShowSinceOtherClientsMayHaveGivenUp` has the case without.

**What failed.**

- Keeping the evidence where the counter never fell left the bug, if the other port's drops rose by as much in the very second in which the first one's stopped.
  A test for a significant fall was not chosen, since a small client would hide in a large one's noise.
- Dropping the evidence was undone once, because `MixedFiltersTest.anOutageThatIsOverIsNoEvidenceForAnIdleQuarantine` failed. That was a second mistake:
  `Choice` passed over a quarantine of doubtful use, though it would have been the answer even if idle. Now only an outage that idleness would displace is passed over.
