# Replay guesses (W179, W180, W181, W200, W201, W202, W203)

**Found by** models, on unused seeds of `sim generate` and of three random checkers with oracles of their own.

**The rule.** [One page](../../docs/answers.md) defines the diagnosed moment, for the product and the judge. An undo ends the loss, leaves it, or depends on a
guess, and what depends is `possible`. [The design](../decisions/guesses.md) has the options and figures.

| Id, seed | How it showed | Cause | Now |
|---|---|---|---|
| W179, 98400043 | A full table beside two failures: two causes too many | A link's repair and a switch's return were one step of the slot replay, in which the route seemed to gain a next hop | Right. The group's members make steps too |
| The same, live | One cause too few | A dead switch had restarted, so nothing recorded that its table was full, and its route was taken for granted | A route in a full table that no replay has judged is a guess |
| W180, 98400052 | A drain left out beside a dead switch | The loss was diagnosed just before the switch's repair, when undoing the drain ended nothing | Right. An earlier moment stands in only if no other undo ends the loss at the real one |
| W181, 98400011 | A slow shutdown left out | A late entry was taken to wait for one change only | Possible. It may wait for any unstated change to its inputs |
| W200, 55100004 and 55100077 | Wrong causes at a full table | A refusal with the stamp of the table's filling was taken to precede it | Possible. Records are ordered by sequence too |
| W200, 55100022 | A dead switch confirmed alone | Without it, a failed link's rerouting would have come 17 s after the moment | Possible: a hidden change |
| W200, 55100064 | A cause that was already repaired | Two commits of one account, 19 s apart, were one repair, which moved the moment | Right. One repair is one revision |
| W200, 55100035 | A share of 0.5 against 0.25 | Packets that an older deny took anyway were counted | Settled by the outages of each class |
| W201 | `in_flight` for ever | A declared rule's entry that a switch did not restate looked late | The `entry`, with `gap` |
| W202 | `each_sufficient`, though one undo was enough | An old line that ends the loss alone was listed with the changes that began it together | Right. Only those changes are named |
| W203 | Undoing the named edit ended nothing | A later text of the line was left out as idle | Right. An edit is idle only at a deny or discard, which shows all that it does |

## Found on the way

| Seed | Cause |
|---|---|
| 61000217 | A change counted as stated once its *origin* was. An app states its own inputs, which may be another app's reaction half a minute later |
| 61000184 | A failure and its repair both waited behind the undone failure. Only replays that lose had been tried with such entries freed |
| 61000164, 61000402 | A hidden failure, under 5 s old, was taken for a lasting fault in a replay |
| 61000454 (W232) | A transient dated the loss, so its trigger was looked for only where it last grew |
| 61000074, 61000093 | A full table was taken to keep a route that a bug had cost its slot, or that only the replay moves |

## Apps without rules

Their replay is all guess, and `RulelessDoubts` says where that matters. Each row is `random_programs` with no rules declared, on unused seeds, run once.

| After | Histories | With a wrong answer | Incomplete answers |
|---|--:|--:|--:|
| W203's first form: a doubt where an input has a later text | 250 | 9 | Not counted apart |
| An input that went just before its output counts as lost; doubts about rival lines and known bugs | 300 | 4 | 13.0% |
| Three more patches, one for each seed | 300 | 4 | 13.3% |
| Two of those replaced by rules: any version since, and a failed undo of what began the loss | 300 | 3 | 13.4% |
| A tuple that a standing change set off, and that only loses an input's value | 500 | 2 | 14.9% |

The last three rows had a patch that was later taken out. The last two doubted every version, which made harmless deploys incomplete and was narrowed again to those that show a bug.
So a bug that nothing shows (61001115) is still only in `context.untried`. Patching seed by seed bought nothing here either. I also called W203 fixed when a test of my own passed and its script did not: the test had the wrong mechanism.

## Still open

- W231, seed 61000142, which the timelines then ended: undoing a pinned route only uncovers an older deny, so its link's failure seems to be the only cause, and the loss a transient.
- That checker undoes one record, where a line's undo gives it its previous content. So it calls an answer wrong that leaves out a new priority (W172).

**Tests.** `HardMomentsTest`, `HardSeedsTest`, `HiddenReasonsTest`, `CausesAcrossRestartsTest.soIsOneThatADeclaredRuleStillGives` and
`AllowListTest.everyRemovedPermitIsNamedAndNoneIsEnoughAlone`.

The last row's doubt first held for any standing change. A link that came back up then made 3 of the example controller's 100 incidents needlessly incomplete, so it now holds only for a line.
The rates above were not measured again after that.

## Edited lines, and a hidden absence

| Id | Cause | Rule |
|---|---|---|
| W272, and P21's deny behind a removed route | Both show only once the outage is over. Its last moment comes after the repair was made and before the switch heard of it. The replay left the edit's entry to the undo, and let the repair take the older text's entry away | A table that still holds the work of an edit has not heard of that line's next change. The older text's entries are replayed as of then. If the edit is one of several joint causes, the loss is diagnosed before the repair, as it already was for a sole cause |
| W273 | Going back through a key's versions stopped at the first tuple whose inputs were gone | A tuple that came to an empty key and went again leaves no trace |
| W220 | A bug asked for a wider absence than its text. We looked for one undo that would bring that absence about, and here it took two, a failure and a shutdown of one link | The rest of each proven set is tried too. The answer is then `unrecorded`: no record says which absence the hidden rule asks for |

My first try at W273 went back past any version whose inputs were gone. It brought back entries that a later, standing version had replaced, and failed two older tests.

**W320 is a dispute between two judges, and the answer is unchanged.** A faulty line goes from A to B and back to A. We name the first edit, since giving the line its content from before that ends the loss.
The checker of random histories (seed 9920009) undoes one record, which keeps the revert, and calls that wrong. I deleted the rule that such edits cancel out (W67), and that seed passed. Then the generator's judge failed us
(`HardMomentsTest`, "an edit of a faulty line and its revert cancel out"): to it an edit and its revert are one change, and no cause. The records of the two cases are alike, so no answer suits both. The released manual sides with the generator, so I put the rule back.
An edit after which a line denies the same packets is left out likewise (W172). A checker that undoes records, and not lines, will go on calling that wrong.
