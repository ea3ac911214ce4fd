# Questions on a busy node

## The problem

A profile of 075b8ad1 at half of oncall's load, on one 32-core machine, showed four ways in which a delay alone made questions dearer or refused them. The collector paused each node for 146 ms at the median.

| Seen | Cause | Now |
|---|---|---|
| 80 to 99% refused while a node returned, with idle cores | A delay of 400 ms cut a node to one question at a time, and that one kept its place while it waited for a peer's read | Questions keep half the cores at any delay, and lend their place during every wait for a peer |
| Summaries took 13% of the feed's 2.1 cores, and the index missed news 240 times in 68 s | The next holder took over after 150 ms of silence, so at every second pause of the collector, and handed back a second later | 500 ms. A word lasts 1.5 s, so the wait costs only that the marks are older. A closed connection still counts at once |
| Every answer waited for a ping (C1575, K5) | The ping and its reply each pass through two nodes' replication threads. After 2 s the answer became a 503 | Two peers are asked for their time and last sweep over the links that carry reads. A ping follows only if that gives no yes within 100 ms |
| Reads waited up to 500 ms for a paused peer | The hedge was three times the usual reply, which is long on a busy machine | At most 40 ms, but for checks, which are dear to repeat |

The changes were not timed one by one.

## Not changed

A credential is still a flood once its queue takes 6 s. That is a full queue, and a storm that waits so long has missed its target anyway.

The feed's frames could not replace the ping. A node that has been frozen first reads the frames that were waiting for it, whose times agree with its own.

## Checks while replication is stuck

At full load on five machines, with one dead, a question made 12 checks that each ran to their limit of 500 ms, and 95% were refused. Now:

- A live device's stopped mark is compared across replicas, which asks nothing of the replication thread.
- A gap that the writer stated inside its last incarnation is not checked. Overload states many, and each read that touched one had a check.
- On a live fabric, the absence of samples is taken from the feed for any window.
- After one check has timed out, a request makes only those without which it has no result, for 5 s.

I also tried to believe the home about gaps between incarnations. `CopyOrStoreTest.norJustAfterALateSpool` failed: for a tick after a late spool, an answer was needlessly incomplete. So a read across a restart's gap is still checked, at most every 200 ms.

## Workers' tables

The feed's tables never settled: loading them rose from 0.3 to 0.87 cores in two minutes, as they pushed each other out of their sixteenth of the heap. They were the workers' tables, which are asked by destination, and slices now serve those.
So a select by destination no longer makes a node load a table of 8,192 records or more.

## A pair stays with its node

The client preferred a pair's node only among equals, so any request under way there sent the question elsewhere. The first question about a repaired withdrawal costs a node 170 ms, and later ones 40 to 60. A pair now leaves its node only if that has
three more requests under way than another, or has lapsed. This was not timed.

## Tables that one question misses

Two misses loaded a rack switch's members, and one question makes two. So a storm from 500 sources had 500 such tables read and kept, for nobody. The misses must now span a second.
