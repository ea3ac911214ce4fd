# W1320: confirmed answers that were right only by another timing

**Found by** a model running [480 unused incidents](W1320-wrong-answers-on-480-unused-incidents.md). The four seeds share the judge's words, and no cause. Two are fixed, and in two the judge demands more than is promised.

## 27030084, fixed: flaps displaced what filled a table

**How it showed.** An import filled a table, and a line then flapped twice, so its route was refused. The answer named both removals, and not the import.

**Cause.** The search found the import. `WhatBeganIt` replaced it, by the rule for several changes that each began a part of the loss. Any two edits of one line passed for that, though this loss has no parts.

**Fix.** One line's edits replace an older cause only if they left the packets to a deny or a discard, or if an earlier text lost just a part. The answer is now the import, and complete.

**A failed attempt.** Asking for parts alone brought back half of [W405](W405-permit-edited-and-removed.md): in 3 of 3,000 random filters (9420981, 9422604, 9422864) the edited permit was no longer named.
Every test passed, and `FilterJudge` accepts either answer. Only a comparison of the causes before and after showed it.

**Wrong guesses.** That the replay of slots erred, and that the import was no candidate. Timing had no part in it.

**Tests.** `OverlappingChangesTest`, and `RandomFiltersTest.theEditOfAPermitThatWasRemovedLaterIsNamed` for the failed attempt.

**Cost.** A replay for each edit of such a line. The causes of those 3,000 filters are as before.

## 27030036, fixed: only the first freed entry caught up

**How it showed.** A link that was back up was named beside a dead switch and a slow withdrawal.

**Cause.** The withdrawal held up the link's repair on tor-2 and on spine-1-0. The [guess](../decisions/guesses.md) of a freed entry took only the late entries of the replay's failing branch, which ended at tor-2.
With those caught up the packets died at the spine, so both guesses seemed to need the link's undo.

**Tried, and undone.** `UndoResults.byCatchingUp` followed the packets, and freed the entries that they then met, until there were no more. The answer had the two true causes, with the link as possible, and was `in_flight`.
But on the first 60 incidents of `compare.py` incomplete answers rose from 157 to 188, in seeds 61800020, 37, 40 and 50. None turned wrong. I did not find out whether the records really leave those 31 open.

**Fix.** No further replay. A failure that is over needs undoing only because its repair is late. If another change of the same set is still on its way, that may be what holds the repair up, so `UndoResults` calls the failure `possible`.

**Test.** `HardMomentsTest`, with this seed. **Cost.** 6 of 4,800 answers turned incomplete. Two broader downgrades cost 30 more in 2,400.

## Not wrong answers

In both, the answer names the failed link, and the judge wants a second cause that is enough alone. The judge errs, and is unchanged, so `sim generate` still calls these two wrong.

**27030344.** The judge wants c4, a route pinned at tor-7. At the moment, 4.1705, c4 has reached no app, and the rerun without it loses the same packets at agg-0-1, from 3.968 to 7.722.
The oracle takes that leak for a transient in the rerun, and for moved in the real run. Without the pin, rerouting moves the loss to tor-7, where c1 has had a leak since 4.767, so no leak is begun by the failure.
Undoing c4 restores no packet: the link was the pair's only way.

**27030431.** The judge wants c1, a shutdown that waits 7.5 s in its app, with c2 and the undoing of c2 queued behind it. Those two reach their app in one instant.
Without c1 they come apart, and the rerun has writes that the real run never made. On the real timetable they keep the packets from the dead next hop from 18.394 to 18.587, and the moment is 18.4725.
So c1 is a cause only by shortening a queue, which `Rescheduled` is meant to leave out.

**Test.** `HardMomentsTest.aChangeThatActsOnlyByTheTimingOfARerunIsNoSecondCause` replaces the script that was expected to fail. It demands the one cause, the place, the share and the beginning, and that the judge has no other complaint.
