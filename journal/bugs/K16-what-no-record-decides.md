# K16: two faults on one entry stay `in_flight` without statements (also K9 and K14)

**Found by** a model collecting the documents' limits. **Open.** Each has an expected failure in `CauseLimitsTest`. They stay open for these reasons.

**K16.** Lines a and b each give the same deny, which is written once, for a. Take one app that read b at once, and one that has stalled since a. They record the very same. Undoing a alone leaves the deny in the first, and ends the loss in the second. Only a statement parts them. A time limit would give a complete, wrong answer for the second.

**K9.** Version 1.1 declares no rules, and a later line leads to a deny. If 1.0 would have made the same deny, the line is the cause. If not, 1.1 is one too. Version 1.0 never saw that line, so both histories have the same records. Naming 1.1 would blame every harmless deploy that precedes a faulty line. The answer is not confirmed.

Naming the app as `unrecorded` instead was tried: in `RulelessDoubts`, for any entry that a replay takes away and that a version deployed in recorded time had made. Of 95 tests of causes it failed one, `aVersionThatCompilesANewLineIsInnocent`, which
wants a complete answer from just such records. After such an app's first upgrade, no answer about a line that added an entry would ever be complete again, and the version would still not be named. It was taken back.

**K14.** An old deny drops one plane's packets, and a drain then sends all of them there. `why` gives the deny as cause and trigger, and the drain's time as `loss.grew`. Undoing the drain does not end the loss, so it is no cause. `impact` promises the pairs for which `why` names the change, so its empty list agrees. Listing the pair needs a third role in answers, beside cause and trigger.

**Fixed in part.**

- K16's answer advised asking again, which cannot help. Now the app is `unrecorded`, once no entry is late and the changes are 5 s old. That time decides only the advice. Test: `CauseLimitsTest.askingAgainIsNotAdvisedWhereOnlyAStatementWouldHelp`.
- K14's search for a smaller set gave up in silence after 60 sets. Now the answer is then `too_large`, with the set that was found. Test: `CauseSearchTest.aCompleteAnswerHasASmallestSet`.
  At first that also took a plain chain of 200 denies (`WorkLimitsTest`), so the sets that the first search extended no longer count.

**K14 is a limit, and no wrong answer.** `impact` still lists the pairs for which `why` names the change, as docs/traffic.md defines it. It has moved from the README to docs/limits.md, and its test stays.

## A fix of K14 that failed

For a while, `impact` of a change that only sent more packets into an older loss was incomplete, with the dropping switch as `unrecorded`. `LossListsTest.impactIsExactJustAfterAFailure` then failed on seed 41000038. There a switch fails 91 ms after a link, and its share of two pairs' packets joins the link's loss. By the simulator's truth the switch is no cause, and the empty list was exact. No record was missing, and asking again could never help.

That is the same case as the drain, so no rule can keep one list complete and the other not. The fix was taken back, and K14 stays open until answers have a third role. Its test is expected to fail again: `CauseLimitsTest.aChangeThatSendsMorePacketsToALossHasAnImpact`.
