# Replays while switches are late, and why an open fault is still judged for each asker

## The problem

The targets were 10 ms of CPU for a question, 50 at p99, and a storm that costs little more than its first question. The harness gave 39 ms and 9.9 MB.
A live run of oncall showed what the harness hides. There, switches and their statements of what they have applied come late, so a replay works out what each key had seen.
Finding where two such cuts part was 22% of the questions' CPU at half load and 44% at full load. So a busy cluster made its own questions dearer.

## What was built

| Change | What it does |
|---|---|
| Alike when late | What a key had seen is a step of its switch's `Likeness`, so late switches with like records share one replay. A key's own evidence is worked out once for all replays (`KeyEvidence`) |
| Waiting together | A replay that waits for a read stands for its kind. The other 180 switches only ask for their own reads, and are not run up to the same place |
| Edits of remarks | `RemarkFields` shows from the rules' text that a field, such as a tag, is only copied into remarks. Such an edit is not replayed as a possible earlier cause or as a change under way |
| Rollouts | Three loops over a rollout's switches inside a loop over its phases now run once |
| Repeats | One proof is closed once, a table that has not changed has no turns, and a name is not matched against the shape of an address |

## Each change alone

The harness, with every statement made to come 6 s late. 58 questions about faults, with the same answers byte for byte. The machine was very busy, so the bytes are surer than the times.

| | Mean ms | Worst ms | Mean MB |
|---|--:|--:|--:|
| Before | 110 | 909 | 47.2 |
| Alike when late, and waiting together | 94 | 517 | 26.9 |
| With edits of remarks and rollouts too | 82 | 356 | 22.9 |

With statements on time the gain is small. Old and new code ran side by side, and gave the same 2,039 answers byte for byte:

| Questions | Mean ms, before | After | p99, before | After | MB, before | After |
|---|--:|--:|--:|--:|--:|--:|
| All 772 about some pairs, in a new process | 39.9 | 37.4 | 180 | 176 | 9.0 | 7.3 |
| The same, a second time | 22.6 | 20.0 | 87 | 84 | 6.5 | 5.2 |
| A third time | 19.5 | 17.9 | 83 | 72 | 6.5 | 5.2 |
| Then every 17th, 1,267, which seldom repeat | 31.7 | 30.0 | 141 | 131 | 11.5 | 9.2 |

Old and new code also gave the same 1,953 answers about 142 fresh generated incidents, mostly with windows that end within 4 s of a change.
`AlikeSwitchesTest` fails 26 of its 79 cases if a likeness drops its conditions, but only one if a switch's own records are left out of its kind.

## Options for a storm

| Option | Would save | Why not |
|---|---|---|
| Share a verdict unchecked | Nearly all | It once gave 51 wrong answers in 2,400 |
| Share the replay, keyed by the versions that it read | At most a quarter of a storm's question, and 6.5% of the others | A withdrawal's replay reads all 22 tag lines, and one changes every 3 s. What was halfway applied depends on the asker's moment |
| Share the spines' timeline too | With the above, at best 15 of 37 ms | Each source has its own switches, counts, proof and citations |

These are estimates from profiles; [storms.md](storms.md) has measurements and a design. **Neither was built, and the targets are missed.** In a live storm the search is 40% of a question and finding the loss 24%, and no method is over 1%.

## What failed, and wrong guesses

| Tried | Outcome |
|---|---|
| I took the harness's flat profile for a cold compiler | 92% of its samples were in fully compiled code. A live node does seem colder, to judge by the time in C1's lambda captures |
| Listing a rule's 22 bands only when needed | It changes which rules an answer says that it counted on |
| Keeping the audit of deploys between questions | 15% of a question about an old withdrawal, but it depends on the moment. Not built |
| One reader for the nine read layers | By the profile, 2 or 3%. Not built |
| A "single" cause for a pin and a cut, in an overloaded run, looked like a search limit | It is repeated by any run in which routing hears of the cut 9 s late, and is right then: without the pin there would have been an outage too |
