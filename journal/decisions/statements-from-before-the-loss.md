# A replay is judged by the statements from before the loss

## The problem

A replay that ends a loss is repeated under other timings, unless the apps and switches have stated that its inputs had all arrived. A busy fabric states late, so the cause itself was often unstated.
In a live run of oncall at full load (16a35627, 31 to 52 s), those repeats were **49% of the search, and 28% of all questions' CPU**. The question harness hides this, since its statements are on time.

The statements were dear too: those of up to 181 switches and 12 apps, at the moment and half way to it. Both times differ for each asker, so no cache had them.

## What was built

`QuietInputs` reads the statements once, for the last moment before the loss. It then goes through the versions of the replay's inputs since what they cover.
If each only edits a remark, or comes from a change that the replay undoes, then every timing gives the same replay, and none is run. Otherwise it tries half way, and then the old way.

| Change | What it does | Gain |
|---|---|---|
| `QuietInputs` | As above | A lone cause with late statements takes as many replays as a stated one (`LateStatementsTest`) |
| The first batch has the statements of the source and the dropping switches | Spares a round | With the above, `FedAnswersTest`: 3.56 to 3.32 rounds a question |
| A tag edit is idle without a replay | It also ended [C4100](../bugs/C4100-a-tag-edit-was-a-possible-cause.md) | With the next three, and statements on time: a tenth of the search's bytes |
| An app's rules are kept while its tables are unchanged | Spares 36 selects and comparing their records | |
| A table that a device never had takes no select | Most such looks are for `table_full` | |
| A deploy's audit stops 10 s after it, if a statement shows that it was through | That span is the same for every asker | Withdrawals: 6.8 to 5.1 MB |
| A line of the first state is replayed only on the switches that are asked about | Undoing the rack's announcement had listed all 22 bands, to lose the packets at the first switch | Filters: 4.4 to 3.8 MB |

Bytes are the search's own, in the question harness on a quarter of oncall. The machine was too busy for times. All 3,230 answers that were compared are the same byte for byte.

## What failed, and wrong guesses

| Tried | Outcome |
|---|---|
| Only half way, and no edit at all since | A 6 s rollout is stated after half way, so the storm about one always fell back |
| Requiring the switches to be complete through the moment | A node whose marks are late then paid for both ways. `FedAnswersTest` caught it |
| Looking at all versions since the first state, with no statement | It would help only a history as short as a test's. Not built |
