# One round to peers for a fault's question

## The problem

The fixes after 7e1790c had met no benchmark, and the median wait was 19 ms on one machine and 36 on five, where 10 is wanted.
On five machines, half of a question's time on its thread was rounds to peers: 1.5 of them, at 11 ms each.

All figures below are from `experiments/questions`, on a quarter of oncall and a very busy machine. Counts and bytes repeat. CPU times differ by a third between runs of the same code.

## What the fixes had cost

Every tenth question at 7e1790c, and every fifth at e7ffd55. So the later code's caches were warmer, and only the healthy row compares well.

| 7e1790c, and e7ffd55 | Reads | Of stores | Rounds | MB | CPU, ms |
|---|--:|--:|--:|--:|--:|
| Healthy | 80, 88 | 2, 6 | 0.7, 0.7 | 1.5, 1.2 to 1.6 | 4.9, 5.3 to 6.4 |

With the same 1,958 questions in a new process, the two gave 2.0 and 2.1 rounds, 114 and 117 reads of stores, 6.8 and 7.0 MB, and 25 and 27 ms.

In a profile of healthy questions the way back is 28%. Tracing it, which 7e1790c did too, is 16, and its `Losses` 10. Of those 10, 6 are the one pair in sixty whose way back has a fault.
**So the rewrite costs a healthy answer about 4% and its replies' counts, and there was little to win back.** A screen before it would be a second judgement, and was not built.

## Where the rounds went

A fault's question made 0.92 rounds for its counts, and 1.35 more. With `-Dtrace=true`:

| The later rounds, for each question | For |
|---|---|
| 0.8 | The destination's records, of which the node had an old slice. [Old slices did not travel with the counts](fewer-rounds.md#not-chosen), since each then took 70 reads |
| 0.1 to 0.2 | The switches' statements from just before the loss. The counts' round brought the last 20 s of them instead, which then replaced the old ones in the cache |
| 0.12 | The audit of a recent deploy |
| 0.3 | Eight smaller things |

## Each change

All the questions about one pair in nine, 2,743. Each row includes those that are kept above it.

| Rounds, and reads of stores | Open faults | Faults that are over | All | Kept |
|---|--:|--:|--:|---|
| Before | 2.2, 77 | 2.6, 106 | 1.8, 61 | |
| Old slices travel with the counts | 1.7, 80 | 1.8, 114 | 1.4, 64 | Yes |
| An outage of over 20 s expects the statements from before it, and no others | 1.5, 78 | 1.8, 114 | 1.3, 64 | Yes |
| So does a younger one | 1.5, 77 | 1.8, 114 | 1.3, 63 | No: the storm at the deploy went from 1.1 rounds to 1.5 |
| One that is over expects those too | 1.5, 78 | 1.8, 115 | 1.3, 64 | No gain |
| One that is over expects those of its last minute | 1.5, 78 | 1.5, 115 | 1.3, 64 | Yes |

On one pair in seven, which I had not tuned to, open faults went from 2.4 rounds to 1.6, those that are over from 2.8 to 1.7, and all from 1.7 to 1.3, for 72 reads of stores in place of 70.
All 4,307 answers that were compared are the same byte for byte. `FedAnswersTest` counts 1.89 rounds, from 2.18.

**The storms gain nothing:** their askers' switches are new to the node, so they had one round already. CPU is unchanged.

## Wrong guesses

- **That the way back was the cost,** and that the waits for late data had made [ten answers incomplete](../bugs/C8350-way-back-did-not-end-the-window-sooner.md).
- **That refreshing a destination still took 70 reads.** Since only slices that were used are read on, it takes three more than before.

## What stands in the way

- **CPU is flat.** In the storm at the deploy the search is 42% of a question, and its largest part, checking that 176 spines are alike in the replay, is 9. The counts' round is 13, and tracing the window 13. No function has over 1% by itself.
- **The counts' round.** 64% of healthy questions and nearly all others make it, since a node holds both racks' switches only 36% of the time. With three copies on five nodes some node always does, but a client does not know a rack's switch.
- Healthy pairs are 40% of the questions, so the median is a cheap fault: about 10 ms of CPU here, one round, and 7 ms outside the request.
