# N87: a line written during an outage became its only cause

Ended by [the rule for triggers](the-change-that-began-the-loss.md), and by the last section here. The rest is the account from before.

**Found by** a model testing real FRR routers.

**How it showed.** A password on one side took the sessions down, and the answer was incomplete. Someone then shut the dead sessions. That `shutdown` was the only cause, complete and confirmed, though undoing it restored nothing.

**Cause.** A difference from the rules ended as soon as a line would explain it, however much older it was. That is meant for a line that is typed first and saved later.

**Fix, in part.** A difference that is over 10 s old stays if anything points to another reason: another save of either router's file since just before it began, or a session that is down though the rules want it. Both causes are then named, incompletely. Otherwise the line is named as likely, and the answer says that the loss is older than it.

**What is left.** An outage whose cause is in no file, followed by a line with the same effect. Its records are those of a line that was typed and saved a minute later, which must stay complete.

**What failed.** Marking the difference's removal as `inferred`. No proof holds that record, since the route was already gone.

**Tests.** `FabricTest.aLineThatIsWrittenDuringAnOutageDoesNotStandInForAnEarlierEdit` and `oneThatIsSavedLongAfterIsOnlyLikely`.

**Cost.** A line that is saved over 10 s after it was typed is no longer confirmed, and is incomplete if another save of that file came in between or just before.

**Tried again, and undone.** A cause had to be saved before the record that it explains, in `Triggers.unrecorded`. The answer became incomplete, and of 74 tests on FRR one failed: `FabricTest.aLineThatIsSavedJustAfterItWasTypedIsConfirmed`.
That test and the one that is expected to fail do the very same: the route goes, and the line is saved 3 s later. So any fix makes every line that is typed and then saved incomplete. Only the running configuration could tell them apart, and no feed has it.

**The last part.** A route goes, and a matching line is saved 3 s later. It was typed first, or written because of another fault. The records are the same, and only `confirmed: false` is true of both.
So `UnseenCauses` confirms no line that is newer than its loss, and says why. The answer stays complete within 10 s, so this costs less than the attempt above.
`BeyondTheRulesTest.aLineThatIsSavedSecondsIntoAnOutageThatIsInNoFileIsNoCertainCause` failed before. Its twin, which demanded the opposite of the same calls, now demands the line, a complete answer and no confirmation.
`RealFrrTest.aLineThatIsNotInTheFiles*` is the same twin on real routers, and is restated alike. Its wait for the repair took an empty `unseen` to mean that probes had arrived, and so never ended. It now waits for a complete answer with this one doubt.
