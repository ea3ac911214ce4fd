# Judging an outage once was built, and deleted

**Every question about an open fault makes its own search.** [The last section](#why-it-was-deleted) says why; the others describe the code as it was at c910bd94.

## The problem

The search for causes is half of a fault's question, and is made again for every asker. [storms.md](storms.md) planned one search for an outage: across moments, then across sources and destinations by roles.
The target was 3 ms for a repeated question and for a storm's asker. **Only the step across moments is built, and the target is missed.** A repeated question's search takes 3 to 9 ms, and a storm's 10 to 17.

Figures are from the question harness on a quarter of oncall. The machine had three or more runnable threads for each core, so trust bytes and counts before times.

## What was built

A `Judgement` keeps a search that confirmed one line or event, with nothing late, unknown or guessed. Its key has the pair, the beginning and the working flow, and no moment.

| It rests on | How another moment checks that |
|---|---|
| The rules | The same rulebook |
| The failing branch | The same, but for its routes' ids and remarks |
| Every key that the search looked up (`Grounds`) | No version in between, but for edits of remarks. A version counts in any case if the findings name it or a deploy set it off |
| Those devices' pasts | No restart, gap, late spool or sweep |
| The statements | None are read: [those from before the loss](statements-from-before-the-loss.md) hold for every moment |
| The replays | The asker traces each again over its own tables, with the rules' kept results (`SwitchDifferences`). It must reach the same switches and lose the same |

The first check goes back to the loss's beginning, so that questions about earlier moments gain too, and need no read. A search that is never asked for again, as in a storm, pays only for noting its keys.

**Tags had to be made irrelevant first.** One of a destination's 22 changes every 3 s, and a node is asked about a fault every 30. So the search itself now ignores a remark that is late or wrong, and a tag edit takes nothing back.

1,075 questions about a tenth of the simple faults, on five nodes in turn. Passes with and without judgements alternated in one process, and all answers were the same byte for byte. Of 949 searches of open faults, 480 were spared.

| The search: ms; MB | Without | With: the first, or a miss | With: a hit |
|---|---|---|---|
| A filter | 11.1; 3.5 | 13.2; 3.6 | 4.8; 1.3 |
| A discard route | 6.9; 1.9 | 8.0; 2.0 | 3.8; 1.0 |
| A withdrawal | 18.7; 5.9 | 23.7; 6.8 | 9.7; 3.0 |
| All 949: s; GB | 12.5; 3.85 | 11.0; 3.15, hits included | |

The pass with judgements ran a fifth slower on work that they do not touch, so they save **18% of those searches' bytes, and 12 to 26% of their time**. Without `SwitchDifferences` a hit took 1.7, 1.4 and 4.1 MB.
Of a hit, 43% is fetching the destination's newer records, 20% the trace, 18% looking at each switch that it reached, and 14% going through the keys.

With marks 2 s late and [switch classes](switch-classes.md) in replays too (38614289), 489 of 951 were spared, again with the same answers. A hit then took 3.9, 2.7 and 8.9 ms, and the open faults' searches 2.72 GB in place of 3.61.
**Hits have not been counted in a live run.** `SharedAnswersTest` also passed on 30 unused seeds from 4100, at 24 moments each.

`JudgedOutagesTest` fails without each of nine checks, which I removed in turn. No test covers those of a version that the proof names or a deploy set off, or of unseen links.
A review found two wrong answers in the kept differences: [W4810](../bugs/W4810-a-late-write-under-an-empty-difference.md) and [W4811](../bugs/W4811-a-rule-that-reads-a-switchs-table.md). The figures above are from before those fixes.

## Options for a storm

| Option | Outcome |
|---|---|
| Rename the whole search by roles | Not built, after printing every read of each storm. A switch's band and worker are values, and the source's often coincide with a spine's, so no renaming of values is a function. And one band has a tag line where another has none, which fires another rule: about 80 kinds of source, for 100 askers a node |
| Share the verdict, and follow only the source's own leads | Not built. A line that was edited or removed may steer one source round the fault, and only the rules show that. The source's two hops are about half of the leads. With its own replays and statements, I estimated a quarter of the old search as the floor |
| Share each lead whose keys have been quiet since before the loss | Built: `experiments/shared-leads/`. It served 61% of a storm's leads and 51% of the others', with the same answers. But those are the cheap ones: following leads fell from 14.2 to 12.8% of a storm's search, and its bytes by 5 to 12% |
| Share the spines' differences between sources | Not built. It would save about a tenth, and a replay's `Reliance` would then name another source's switches |
| Let askers join a running search | Not built: with no search shared between pairs, there is none to join |

`SharedFindings` stays, with its rule of 3 s. It serves a fault's last moment, when the repair is on its way, and a judgement never holds there.

## What stands in the way

The profile is flat, and follows the memory that is touched. In a storm's search, the replay's trace is 29%, the leads 21%, the statements 18%, and no other part is over 6%.
Every asker has to look at about 250 keys of the control plane and 186 switches, if only to see that they are unchanged. Below that it would take a feed that says which destinations have changed, so that a quiet one needs no look at all.

## Wrong guesses

| Guess | Finding |
|---|---|
| Repeating a search is what makes it dear under load | Live, half of it was [late statements](statements-from-before-the-loss.md), which the harness does not show |
| Five in six repeated questions would hit | Half do. Each of five nodes searches first, and a deploy of any app ends every judgement |
| A hit that runs its own replays is cheap | They were three quarters of it |

## Why it was deleted

A judgement was right only if its search had noted every key that it rested on. But the search has a dozen memos of its own, and the noting was above them, and counted a switch's entries in one step alone.
So a key that one step had read went unnoted when another found it in a memo. [W4812](../bugs/W4812-grounds-missed-an-entry-read-earlier.md)'s fix closed three such memos. `BatchedReads.readVersions` and `KeyEvidence` were still open, and any new memo would have been another.

| Option | Outcome |
|---|---|
| Note in each memo | No. Nothing shows when the list is whole, and it had given three bugs in two hours |
| Note below all the memos, with every entry | No. Every spine's route would be a ground, and a tag or a reroute anywhere would end the judgement |
| **Delete it** | Chosen. `experiments/judged-outages/` has the code |

| | Effect |
|---|---|
| Repeated questions about one pair | They lose the 12 to 26% of their searches' time that is measured above. In a live run at half load (c910bd94), judgements were 21% of the searches' CPU when steady, and 2 to 7% in the storms. What whole searches cost in their place was not measured live |
| A storm's questions | They no longer note keys or build a judgement that nobody asks for. That was 2.3% of the live search for `Judgement.of`, and a pass with it took up to 0.9 MB more |
| The heap | A hundredth of it is free again |
| The code | 450 lines in three classes, and calls in twelve others |

Answers are the same. The search still ignores a remark that is late or wrong. The tests' stories stay as `AskingAgainTest` and `LaterSecondCauseTest`, which compare one node's answers at several moments with a new node's.

**The other two ways of sparing work were read for the same hole.**

| | What it notes, and where | Finding |
|---|---|---|
| `QuietInputs` | A replay's `Reliance`, at every lookup of its rules, above the recorded state's memos | None. A replay's own memos belong to one `Reliance`, and nothing outlives the question |
| `SharedFindings` | Each device whose history is read, below all the search's memos | None in the memos, and a kept rulebook still asks for each app's coverage. But lookups in the trace's tables passed it by: [W5100](../bugs/W5100-kept-findings-missed-a-switch-off-the-way.md) |
