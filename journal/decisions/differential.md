# Making the differential real

## The problem

0.1.0 showed a working flow beside the failing one, but found its candidates without it. It followed every entry and every empty lookup
of the failing path backwards. A wrong comparison could not have changed any answer, so no test could hold it to anything.

## Options

| Option | Outcome |
|---|---|
| Align whole proof trees, vertex by vertex, as DiffProv does | Not built. Two flows over different switches have different ancestors all the way down, and each would have to be read. The forwarding entries are already at hand from the traces |
| Align the two paths hop by hop, and search only from where they differ | Gives the wrong set of causes where both flows rest on the same entry. A pinned route over a link that then fails is in both trees, and undoing it ends the loss |
| Align, search from the differences first, and always add the wider search | Chosen |

`TreeComparison` pairs each hop with the working path's hop at the same switch, or else as far from the source. Entries are
equivalent if they differ only because the packets or the switches do. The answer's `differential` gives the first pair that is not, and
the causes that the differences led to. `DifferentialTest` breaks the comparison and expects that field to change.

## Numbers

On 300 plain incidents (seeds 5000 to 5299), with everything in memory. Counts do not depend on load. CPU was taken on a busy machine, and is a rough guide.

| For one search for causes | 0.1.0 | With the differential and the new replay |
|---|---|---|
| Searches | 272 | 287 |
| Reads: median, mean, p99 | 308, 339, 1,327 | 346, 446, 2,084 |
| Batches: median, mean, p99 | 32, 39, 113 | 36, 55, 251 |
| CPU in ms: median, mean | 14, 33 | 18, 39 |

The differences alone led to a true cause in 213 of the 216 incidents that had one.

## A wrong guess

I expected the comparison to make the search cheaper. It cannot while an answer promises *every* change whose undoing ends the loss:
one confirmed cause does not show that there is no second, so the wider search always runs. The table's growth is not split
between the comparison and the replay, which now also reads what each record had seen. Stopping early would need a proof that a shared
entry cannot matter, and I found none.
