# A cheaper search for causes, with nothing shared

## The problem

The search for causes was 43 to 47% of the questions' CPU in the storms of a live run at half load (c910bd94). Its askers have different sources, and [sharing a judgement](judging-an-outage-once.md) had given wrong answers.
The aim was to halve its CPU and bytes by doing less. **That was missed: it takes a quarter to two fifths less CPU, and 30 to 47% fewer bytes.**

| Percent of the live search | `wall` | `one-plane` | `withdrawn` |
|---|--:|--:|--:|
| Following leads | 38 | 23 | 9 |
| Tracing replays | 11 | 32 | 37 |
| Showing that nothing was on its way | 5 | 16 | 18 |
| Finding which candidates alter the branch | 12 | 7 | 8 |

I printed every lead, read and replay of one question from each storm. `wall` and `one-plane` have about 250 leads, three candidates and two replays, and `withdrawn` one candidate. The rest is lookups for each of 176 spines.

## The result

The question harness on a quarter of oncall, with old and new running side by side on a busy machine. Each figure is one warm pass of 500 questions, and only the search.
The old side is 43421895, which already lacks `Judgement`. The new also has [the changes to `Likeness` and to replays' traces](less-work-in-a-storm.md), which are about two fifths of `one-plane`'s gain in bytes.

| | `wall` | `one-plane` | `withdrawn` | Every eleventh question |
|---|--:|--:|--:|--:|
| Old: ms | 9.1, 8.4 | 14.4, 13.5 | 12.2, 11.4 | 14.1 |
| New: ms | 6.5, 6.5 | 8.4, 8.2 | 6.8, 8.2 | 11.8 |
| Old: MB | 2.67 | 5.21 | 3.47 | 4.72 |
| New: MB | 1.59 | 2.75 | 2.43 | 3.65 |

All 3,458 answers that were compared are the same byte for byte, and no pinned digest changed. The live gain was not isolated.

## What each change gains

| Change | Gain |
|---|---|
| **A rule's steps are planned once for each way of asking**, with their costs. A lookup's filter is built in one piece, a lone firing is not sorted, and a join is a loop. **`LeadGraph`** links the leads, where two maps had hashed them three times. Who is excused as down is asked only where it decides | Together, and alone: 2.73 to 1.83 MB in `wall`, 5.29 to 3.85 in `one-plane`, 3.52 to 3.08 in `withdrawn`. Against the rest of the question, the search's CPU fell by 17, 10 and 3% |
| A followed table finds a whole key by its hash. An index by one field had given dozens of keys to compare | `Table.select`: 6.8 to 4.5% of `wall`'s search, and 9.2 to 6.3% of `one-plane`'s |
| **`ChangedInputs`** reads a replay's inputs once for all the switches, where more than 32 have made one lookup | Next to nothing from memory: 3.8 to 3.6% of `one-plane`'s search, and 0.08 MB. It stays for nodes that must read the store: the pinned oncall questions make 3% fewer reads |
| No world is built for a report or a doubt that has nothing to ask it | The pinned oncall questions build 693 worlds in place of 924. About 1% of the CPU |

## What failed

| Tried | Outcome |
|---|---|
| Pass over a line's retags without reading what else those edits wrote | It spared about 1%, and was taken out. An edit may write two tuples with the fault in the second, and my argument for that case had a gap. `RetaggedLinesTest` has the story, but passes either way. The code is in `experiments/passing-over-retags/` |
| Keep a lead's successors in a list, with repeats | A rule with millions of steps then ran out of heap. `EndlessRulesTest` caught it |
| Read wide from 9 switches on | Small fabrics' hardest searches took a tenth more rounds, probably as wide and narrow reads do not serve each other |

## Wrong guesses

| Guess | Finding |
|---|---|
| Many leads and candidates cannot matter | I found none to drop. Even the rack's own announcement must be replayed, since without it a wider route may avoid the fault |
| Repeats for another cut, and sets of undos, are the live cost | They were 23 and 21% only in a run that had collapsed. At half load they are under 3%, and the harness with marks 2.5 s late shows neither. That case was not improved |
| The quiet check's 600 reads were dear | They are answered from memory, and half went when `Likeness` dropped its covered lookups |
| A third fewer bytes would be a third less CPU | The time seems to follow the old objects that are touched, about 14 for one row of a table |

## What is left

Leads are 43% of `wall`, and the replay 30 to 36% of the other two, but no method takes over 4% by itself. Each spine still costs a lookup of its `switch` tuple, its `applied` statement and its coverage. Only a result kept across questions would remove those, and it would need a check that it still holds.
In the 40 s after a deploy, `DeployAudit` is 14% of the searches, half of it in the store.
