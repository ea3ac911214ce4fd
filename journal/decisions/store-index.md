# Finding a key's versions

## The problem

A question makes several selects on each of about 186 switches, by prefix overlap or by any subset of the key fields,
and more on controllers that write 100,000 records a second. Each may take some tens of microseconds, however long the
history is.

## Options

Only the third was built. The first two were set aside by arithmetic, not by measurement.

1. **A filter on each block.** A busy controller fills 400 blocks a second, so a 15-minute window has 360,000 filters to
   probe. Every false positive and every weak match (two common fields, rare together) opens a block.
2. **Sorted checkpoints of the live tuples.** They serve one order of the key fields, say nothing about the changes inside the
   window, and store each key again.
3. **Postings for each key field, in merged runs, and checkpoints as bitmaps of live seqs.** One index serves any subset
   of fields and any time. A checkpoint only has to say which postings to pass over.

The third departs from "index blocks, never rows". A posting names its row, which costs about a byte more than naming its
block, and in return a select decodes only rows that match. The price is 6 to 7 of a change's 18 bytes, the main reason
that the goal of 10 is missed.

## What was measured

From `StoreBenchmark 60`: the routes over a /24 on a spine take 9 µs at the median and 36 µs at p99 once warm, and about
120 µs on a switch that has not been read before. A controller's tuples by one field, among 7 million records, take
4 to 6 µs for each record returned. How this holds up on days of history has not been measured.

The first version also had a posting for each row's relation. Giving a relation's columns neighbouring ids makes that
needless. With it the index took 7.6 bytes a change, and without it 6.3 and 6.7 in two runs; the spread is merged runs that RocksDB
has not yet dropped.

Postings are made when a tail is sealed or first read, not at the append. There they would touch several more cold
cache lines for each record.

## What it rests on

A live set tells keys apart by a 64-bit fingerprint. If two live keys of one stream collided, the older would be missed by
later selects. With a million live keys the chance is about 3 in 100 million for each live set. The 32-bit codes in postings may collide freely,
since each candidate is checked against the filter.
