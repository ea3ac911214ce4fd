# Recording and exporting many lines

`record` and `export` each did one thing at a time, so they ran at the speed of one thread plus its round trips.
On a busy machine a million lines took 11.5 s to record and 11.7 s to export.

| A million lines of one device, 260 bytes each | Before | After |
|---|---|---|
| `record` | 11.5, 11.0, 11.6 s | 7.7, 8.9, 8.3 s |
| `export` | 9.8, 11.7, 14.4 s | 5.4, 4.8, 3.8 s |

The runs alternated between two warm clusters of three nodes, on 32 cores at a load average of 50 to 67.

## Record

I expected replication to be the cost. The profile said that parsing was 85% of the loader's CPU time.

| Option | Outcome |
|---|---|
| Several parts in flight | Rejected on paper. If a bad line ends one part, the next continues its seqs, and would be saved although nothing after a bad line may be |
| A sender for each group of devices | Rejected on paper. No help for one device, and the command would have to parse every line |
| The node parses four slices of a part at once, and takes them in order | Kept. Nothing is sent until all lines before it are known to be good |

The transfer, the wait for parsing and the two rounds of replication now take similar shares. Overlapping them needs
a request that says "only if the part before was taken whole". A progress line with no record before it in its part also costs a
round of its own: 6,119 of them took most of 8 s.

## Export

| Option | Outcome |
|---|---|
| Read 4,096 records at a time, not 128 | Rejected on paper. A record may take 256 KiB, and small ones say nothing about the next, so one read could take 1 GiB |
| Ask for four pages at once | Kept. A page ends at a size limit too, so the command guesses only after two equally long pages, and drops a guess that does not fit |
| Copy each line's bytes, and skip the terminal's escaping for plain ASCII | Kept. The command's CPU time for ten million lines fell from 55 s to 28 s |

A replica still sends each record's ancestors along, which an export throws away. Telling it not to needs a flag in the read request.
