# A check of the promises at 9b135df, without five phases

A model that wrote none of the product ran [the check](../../checks/promises/README.md) at 9b135df, with seed 2718. **4 promises were broken, 82 held and 3 were not exercised.**
Of 353,452 acknowledged records that were audited none was missing. The simulator got no wrong answer to 1,244 questions. 53 of the 61 kinds of doctored record were caught, so this run does not vouch for the checkers of the other eight.

27 of the 32 usual phases ran, in several invocations that were judged together. **`small_disks`, `links`, `members`, `clocks` and `credentials` did not run**, for lack of time, nor did the three extra phases.
So P33 and P43 were not exercised, like P82, and the promises about membership and credentials rest on the quiet phases alone. The check had 10 of the machine's 32 cores, at a load average of up to 112.

## Broken

| Promise | Cases | Explained by |
|---|---|---|
| P22, P23 | In `disks`, 3 and 4 complete answers about one loss had the right cause and a false `began`: 5 s before the question's `since` | The product, and new: W185, below |
| P29 | 15 questions of 1.0 to 2.5 s in `crashes`, and 9 of 1.0 to 3.6 s in `zones` | Probably [C56](../bugs/C56-cold-cluster-answers-slowly.md). All came in a cluster's first minute, six of them while a node was paused |
| P32 | In `crashes`, 9 questions of 1.0 to 2.4 s and a write of 1.2 s during the rolling restart | Probably starved cores: six other nodes, for a trial below, were started on the same cores just then. That is not shown |

`crashes` was run a second time, which the totals leave out. It lost none of 66,612 records. One question took 1.3 s in the first minute (P29), and one 1.2 s in the rolling restart (P32).
One other node was starting on those cores at about that time too, so P32 has had no undisturbed run.

## W185: a beginning that follows the question

A deny began while the source's switch was in an incarnation that never sent a mark. That switch then restarted without a gap line.
Where `since` lay a little over 5 s after the deny, `began` was `since` less 5 s and a microsecond. It should be null, as it is for an earlier `since`.

It repeats on one healthy node that has recorded the fabric's exports. Release 0.1.0 says null there. With a mark just before the restart the time is right, and with one before the deny it is null. The cause was not found.

## Beside the check

The same model read the fixes L64, L66, L68, L69, W152, C60, C61 and C62, and tried these on real nodes, with scripts that are not in the repository.

| Trial | Result |
|---|---|
| A sweep with 100 MiB of disk left, which is below the reserve | Ended incarnations were freed, and still read as `expired` after a kill |
| A sweep with no byte left | Nothing is freed until there is room, since the checkpoint of [L66](../bugs/L66-freed-before-its-sweep-is-saved.md) fails. **C63, new:** with room again, a quiet node still sweeps nothing, in 4 of 4 runs. 3,000 records for one stream made it reopen its store and go on. Code from before that fix does the same |
| New citations of old gaps, all through the sweep that frees them | Of 453 citations whose gap was still there when they were acknowledged, 29 lost it, and say `expired`. Code from before L66 lost 92 of 512. No answer was complete and wrong |
| 400 values with characters of up to four bytes, through the replies of [C60](../bugs/C60-long-proofs-end-a-node.md) | `export` and `explain` gave them back the same |
