# T03: a planted bug was caught by luck

**Found by** a model looking for the causes of two failed runs of CI.

**How it showed.** `PlantedBugTest.aShardDeletedAtTheSwitch` failed after changes to the protocol that had nothing to do with moves.

**Cause.** The planted deletion loses something only if a write is acknowledged, by the old map, just as a shard changes its nodes. Few seeds
reach that, and any change to the messages deals the seeds anew.

| Step | Seeds that catch it | 30 seeds miss it |
|---|--:|--:|
| Release 0.1.0 | 13 of 300 | 1 in 4 |
| Count the copies at each acknowledgement and each new map | 28 of 300 | 1 in 19 |
| Also hold back a new map for up to 2 s | 14 of 120 | 1 in 41 |
| Hold it back, and cut off one of the shard's new nodes meanwhile | 41 of 300 | 1 in 82 |

**Fix.** The last row. The old test keeps its seeds, since it alone shows that the random runs reach a write during a handover.

**Tests.** `MoveTest.theCheckersNoticeAShardDeletedAtTheSwitch` scripts the same case, and needs no luck. A model that did not write the
change found the tests as strict as before.

**Cost.** None in the product.

**Wrong guess.** That holding back the map would catch it on most seeds. Only two seeds in five change the members at all, and fewer move a shard that is being written.
