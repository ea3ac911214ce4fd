# The check of all 89 promises at e6c1751

A model that wrote none of the product ran [the check](../../checks/promises/README.md) at e6c1751, with seed 1701. **4 promises were broken, 84 held and 1 was not exercised.** One part stopped early.
Of 500,503 acknowledged records that were audited none was missing. The simulator got no wrong answer to 2,302 questions, and all 61 kinds of doctored record were caught.

All 32 usual phases ran, in several invocations whose results were added up. The three extra phases were not run. The machine had 32 cores, and a load average of up to 355.
Seven phases under load and eight quiet ones had 12 cores to themselves. `zones`, `clocks`, `credentials` and the other 14 quiet phases ran on 10 shared cores.

## Broken

| Promise | Cases | Explained by |
|---|---|---|
| P71 | In `long_proofs`, 48 long `explain`s at once ran all three nodes out of their 192 MiB of heap | The product: C60 |
| P29 | 4 questions of 1.1 to 1.6 s in `crashes`, and 8 of 1.0 to 3.4 s in `zones` | The product: [C56](../bugs/C56-cold-cluster-answers-slowly.md). All came in a new cluster, before any fault. Shared cores may have added to those in `zones` |
| P31 | In `zones`, the cluster was not well 60 s after a killed zone was started again | Probably starved cores: six nodes shared ten with other work, and kept losing sight of each other. It recovered from the next fault, and lost nothing. The phase was not run again, so this is not shown |
| P21 | `outage_after_a_quarantine`: a total loss has the `began` of an earlier quarantine | Probably the checker, which has not been changed. Asked again, the answer also has `grew` at the second fault, as [the manual](../../docs/answers.md#fields) says, and both times are true. The part does not read that field. See [W04](../bugs/W04-standing-deny.md) |

P82 and the captures of P85 are not exercised.

## The part that stopped

`by_key_with_restarts` found no complete answer among 96 in an exported copy, where the swept source gave 33. So it did not reach its restored copy. The table counts P49 as held, since no answer was wrong.

The fault is the product's, and new: L70. A copy cannot resolve an old citation by key once the cited app has restarted, although it holds the cited record.

## Beside the check

The same model tried export, backup, restore and retention with scripts of its own, which are not in the repository.

| Trial | Result |
|---|---|
| Two random histories with restarts and citations, in swept, exported, re-exported and restored clusters. In one the source began as 0.1.0 | 7,212 complete `tuples` and `explain` answers equalled those of an unswept node. One export was refused on top of an earlier one of the same source: L69, a node that missed a sweep keeps a freed incarnation. Three more were refused, as documented, where two copies were exported into one cluster |
| 32 backups and 32 exports while four nodes were paused, drained, emptied or given old disks, one at a time | Each had all that was acknowledged before it. Four were restored, and their 40,464 records compared |
| Backups of a cluster before, during and after its upgrade from 0.1.0, with either release's command | In six restores, 100 comparisons each equalled those of the source on the same release |
