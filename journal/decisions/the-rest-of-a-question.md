# The rest of a question

**Problem.** With the tables in an index and the causes shared, what is left of `why` must fit in a few milliseconds: the inventory, counts, transients, the trigger, the proof and the caveats.
With every read free, it took 10 to 13 ms for a fault on 6,000 switches, and 0.9 for a healthy pair. The roofline, reading only what the answer needs, is 0.5 to 1.1 ms.

**Method.** The history of `experiments/questions`, in one process on a busy machine. A throwaway wrapper kept each read's result and each search's findings, so reads and causes cost nothing.
Tracing is included, without the index. Each of 120 answers kept its JSON, as did those of 1,000 random filter histories.

## Calls that reach a switch's or a worker's records, before

| Calls / reads | Healthy | Simple | Wall | One plane | Withdrawn |
|---|--:|--:|--:|--:|--:|
| Tables | 20 / 2,582 | 18 / 1,307 | 12 / 1,549 | 29 / 1,722 | 49 / 1,604 |
| Causes | 0 | 29 / 4,185 | 25 / 1,473 | 32 / 4,799 | 27 / 16,122 |
| Counts | 1 / 2 | 1 / 14 | 1 / 6 | 1 / 48 | 1 / 47 |
| Proof | 0 | 3 / 72 | 3 / 73 | 3 / 60 | 2 / 59 |
| Caveats | 1 / 177 | 0 / 10 | 7 / 368 | 48 / 626 | 4 / 4 |

## Result

CPU in ms, old and new alternately.

| | Before | After | MB before, after |
|---|---|---|---|
| Healthy | 5.8, 5.4, 5.6 | 4.1, 4.4, 4.1 | 4.4, 3.0 |
| Simple | 13.5, 12.4, 12.9 | 6.8, 7.3, 6.6 | 13.4, 4.9 |
| Wall | 8.0, 7.8, 7.7 | 5.0, 5.3, 4.9 | 5.5, 3.1 |
| One plane | 20.6, 19.5, 19.9 | 12.1, 13.2, 12.1 | 17.3, 10.4 |
| Withdrawn | 15.0, 12.9, 13.8 | 8.5, 9.3, 8.3 | 12.2, 7.6 |

## Each change

Single runs, each on top of the rows above.

| Change | Gain |
|---|---|
| Plain reads pass through the wrappers; intervals and drops are found by search; a vertex is built once | Healthy: 5.1 to 4.6 ms, 4.5 to 3.0 MB. Faults: 9 to 14% fewer bytes, and no CPU that showed |
| Origins are followed once and in a batch; a spell, its end and its ledger are built once; caveats are read once; a step of one record needs no traces for its trigger | Simple: 11.5 to 8.0 ms. One plane: 17.5 to 13.7 ms, and 187 calls to 57 |
| The working flow traces one path; a branch keeps its site; equal header sets are not taken apart | Simple: 8.0 to 6.8 ms. Withdrawn: 10.7 to 8.5 |

On a tiny fabric, all together: 15 minutes of counts took 3.2 ms and take 1.5, or 10.8 and 5.7 with a deny.
With 10,000 attachments a question took 7.1 ms and takes 1.3, as they are searched for miswritten ones only when the inventory has grown.

## A window that ends about now

It ends at the last closed second of counts, so it was always shortened, and diagnosed again after a check with the peers.

| Option | Outcome |
|---|---|
| Keep the answer if the counts' marks stand | Wrong, as reading it showed: a fault that has just begun waits for no counts, so another node may have answered for the whole window |
| Keep it if no mark has moved | Right, but among 200 streams one will mostly have. Kept as the fallback |
| Keep it if the counts' marks stand, and those switches' tables are also short of the end | Chosen. No node can then have answered for all of it. It checks two devices |

Its gain on a live cluster was not measured. An end after the last closed second, which the racks' tables have passed, is still diagnosed twice.

## What is left

- A phase lists all its failing branches, so the timeline, the ledger and a spell's leaks still grow with spines times rollout steps. Phases would have to be differences.
- A healthy pair traces its way back too, which is half its reads.
- `packets`, `traffic` and `trace` still search all attachments each time, and lists once a request.

**Wrong guesses.** The wrappers and the counts looked like the cost. It was four whole traces outside the search for causes, and hashing a flow class for each branch.
