# Storing in place

**Problem.** At full load ([0b5437b9](../runs/where-the-time-goes.md)) checking, sealing, indexing, the journals and the feed took 7.5 cores on five nodes, and recording made over 5 GB of garbage a second.
No part of it was large: the largest single frame was 0.26 cores.

**Method.** `experiments/storing/run` plays one node's share of a tape of the on-call load in real time, and prints each stage's CPU and garbage. `SealStages` there times sealing alone.
The machine was shared, and two runs of one build differ by up to a fifth.

## Checking blocks

| A block of 7,700 packets | µs | Garbage, KB |
|---|--:|--:|
| Before | 59 to 61 | 141 |
| Columns read where they lie (`PackedColumn`), and judged by their least value and width | 50 to 61 | 32 |
| The same, and gaps summed 1,024 packets at a time, without regard to trains, from a padded copy | 42 | 32 |

[An earlier attempt](tails-without-garbage.md#what-failed) decoded lazily too, and gained nothing. Nor did this one, until the loop over packets had no call and no end of a train in it.
25,000 of the tape's blocks, damaged under a good checksum, were given to the old check and the new. Both refused the same 11,731, and read the same from the rest.

## Tails

Tails made 550 MB of garbage a second. Packets were 310 of that, since each block got a new array for the tenth of a second until it is sealed. They now take `SpareArrays`.
The rest came from a limit: tails were sealed early and trimmed at half of their 512 MiB, and those of 3,600 switches take 270. Each then grew again, in the old generation. The limit is now two thirds.
