# Tails that leave no garbage

**Problem.** In the on-call run at half load each node moved about 50 MB a second into the old generation, and G1 marked its heap every 12 to 25 s, for 3 s each time.
The allocation profile showed 26 MB a second for each node in growing tails, three times what was stored in them. While the first state was loaded it was five times. All of it lives for seconds, and so dies old.

A tail was meant to keep its arrays when it is sealed, unless a reader had seen them. But the feed's summaries and the scrub look at every stream, more often than a quiet one is sealed, so none ever kept them.

## Options

| Option | Verdict |
|---|---|
| Tails off the heap, or in pooled chunks | Not built. The sealer, the index and all readers take one array, and freeing still needs to know when they are done |
| A weak reference tells when a reader has gone | Not built. A reader that holds only the array would need a fence, and a missing one would be a wrong answer |
| Readers copy the tail | Not built: 40 KB for each of a question's 200 switches |
| **Readers are counted** | Chosen. Reads release their snapshot as they end, and a released one is empty, so a late use throws. A reader that never releases costs one new pair of arrays, as before |

Readers of sealed blocks alone take no snapshot now. A tail also grows once for a whole batch, and in two or three steps to the size of its last block.

In the same step, counts blocks are checked without building their rows. That was 7% of what recording allocated.

## What failed

Checking packet blocks makes 6% of a node's garbage, in columns that the check never looks at. Decoding the hops' fields only as they are needed, and judging others by their stored bounds, took that from 18 to 14 bytes a packet.
But it took 7.3 ns a packet against 7.05, so it was left out (`experiments/recording-trials/lazy-hop-columns.patch`). That garbage dies young, and costs little.

## The first live run

One run each at half load, with other changes and JVM options between them, so this only points the way. Growing tails had been 26 MB a second for each node at 110,000 changes a second.
At 200,000, c7608420 allocated 32 MB a second for tails, of which the packets, whose blocks are sealed within a tenth of a second, explain 30. Between two markings the old generation grew by about 25 MB a second, where it had grown by 50.

**Pauses are still 70 ms at the median,** and in a collapse of the questions marking still falls behind. What is promoted then was not found: that needs a profile of the live heap.

`HeapShare` now has every lasting budget in one place. They add up to 55% of the 6 GiB that a node has in the on-call run, where 2.3 to 3.0 GB are live, and to 90% of 2 GiB.
Scaling them all to a half was not tried: it would take 10% from the forwarding index, whose misses cost far more than the collector does.
