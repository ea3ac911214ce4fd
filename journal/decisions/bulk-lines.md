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

## Exports that lack expired records

As of f3c83a8.

`export --device D` prints a device's state records and progress in the same form. It exits 3 if too
few replicas answer to be sure that they are all there is, or if some have [expired](../../docs/storage.md#retention). Lines with the op `expired`
then stand in their places, so the output can still be recorded, even on top of an earlier export, which keeps its records. A question that ends within what an earlier export covered is answered as before, for a device's last 32 exports that had lost something. One that ends where an incarnation's number is absent, or asks for a table that the device first had later, says `expired`. Recording it is refused if an entry which is live there may have been forgotten since.
If a sweep that forgets entries overtakes it, it stops there and exits 3: run it again.

| `op` | Meaning | Also has |
|---|---|---|
| `expired` | Stands for up to 4,096 records that had expired when they were exported. The state up to `through`, or else its `time`, reads as expired | `first_seq` and `last_seq`, in place of `seq`; `through`; `forgot`, the entries that may have been [forgotten](../../docs/storage.md#retention); `lasted`, words such as `1-20@2027-01-04T10:00:00Z`: no expired record had replaced seqs 1 to 20 by then; `precedes`, the seq of the kept version that replaced its last record |
| `progress` | A mark: the records before it are all there is up to its time. A [restored cluster](../../docs/backup.md#restoring) may leave out those before a device's first record | No `seq`. `after_seq` is the seq of the incarnation's last record, or 0 if it has none. Leave it out only behind that record, or just before the incarnation's first, in the same request or the same input of `record`. The line is refused if the cluster lacks that record, or has a later one from before the mark. An export adds `"without": "counts"` if the incarnation had some, and in the copy they have expired |
