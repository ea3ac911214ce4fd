# W9002: a deletion by hand hid a later fault

**Found by** a model stressing ca6e27d. It is the rest of [W1615](W1615-repairs-with-no-revision-were-one.md).

**How it showed.** A line makes a route discard, and the route is deleted by hand. A second line then denies the rack on the next switch. Both are repaired together, and the route is back a second before the deny goes.
The complete answer named the first line alone, with a symptom that had ended 40 s earlier.

**Cause.** `Spell.clearedFor` takes such a deletion for the repair's first step if nothing altered the loss in between, and explains the moment before it. The deny altered nothing, since no packet got that far.

**Fix.** The deletion is no first step if a step of the repair lets packets on to a new site, over a switch that anything but the repair or another bare deletion has changed since.

**Not chosen.** To give up on the deletion whenever a step shows a new site. One line may have spoiled two switches in a row, both cleared by hand; `aSecondDeletionThatTheFirstHidIsPartOfTheRepair` keeps that complete.

**Wrong guess.** The first version asked whether the deny's line was saved with the repair by the time that packets met it. With no revisions it was, so it must be asked of the time when the deny was installed.

**Test.** `RepairByDeleteAndAddTest.theDeletionDoesNotHideALaterFaultThatIsRepairedWithIt`, with no revision and with one commit. Both failed before.

## A sound entry that is deleted too

That fix excused every bare deletion behind the first. If a sound route there was deleted ten seconds later, and the same repair wrote it again, the answer was complete and named the first line alone.
Now such a deletion is excused only if the entry came from the same line or commit as the faulty one, and the repair does not put it back as it was. Otherwise the answer is incomplete, with `unrecorded` for that switch.
The entry is read from the history, since a removal need not repeat its value. The test is `norASoundRouteFurtherOnThatIsDeletedTooAndWrittenAgain`.

## A sound entry that the faulty line made

Soundness was inferred from where the entry came from. If the faulty line also made a sound route further on, someone deleted that, and the repair wrote it differently, the answer was complete and named the line alone.
Now the deleted entry must also be a deny or a discard, whose removal cannot have lost a packet that it had let pass. The last row of the same test failed before.

**Not chosen.** To trace the packets through the tables with the entry put back. It would keep more answers complete, for a replay that no known case needs.

**What is left.** No wrong answer is known. A second faulty entry that forwards, as to a missing group, gives an incomplete answer if it too is deleted by hand.
Two faulty entries in a row that unrelated lines made, both deleted by hand, give an incomplete answer.
