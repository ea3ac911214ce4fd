# Letting changes expire

## The problem

Thirty days of changes are kept, and of older ones whatever is live or an ancestor of something kept. That removes
records from the middle of streams whose ids are positions and whose replicas compare a chained hash.

## What stands in a swept record's place

Only the last option was built. The others were set aside by reasoning.

1. **Skip the old prefix, as packets do, and copy the survivors separately.** A replica would count as caught up, and a
   shard as moved, before it held them.
2. **A stub with the record's own hash.** The chain stays whole, but it costs 8 of a change's 18 bytes for ever.
3. **Runs of identical stubs that carry the hash at the run's end.** A stub is an ordinary record, so blocks, the journal
   and the copy protocol needed almost nothing. The hash inside a run is lost, so a replica that is given part of one
   completes it by itself. `SweepTest` copies a stream in random pieces from three peers that were swept differently,
   through power cuts, and checks the hash after each piece.

With 98% of 200,000 records swept at random, blocks and index went from 3,842,421 to 336,602 bytes.

## What stays

Keeping only what is live is not enough: a blackhole is usually something that was removed, and undoing a change needs
the version before it. The roots keep too much on purpose (all config lines, every key's last removal), since a lost
ancestor cannot be brought back.

A simulated year was swept to 30 days on three real nodes. A deny line, a deleted announcement, a declared and an
undeclared bug, all 8 to 12 months old, and an old pinned route with a new link failure, were each still blamed in a
complete answer, and a window in the expired part said `expired`.

## At full load

Arithmetic before the first long run showed two flaws. One thread, a node at a time, would need about five seconds for each second of Tallgrass. And over half of the
simulator's changes install or remove a tenant's entry under a key that never returns, so they would all have stayed, and the disk would have filled whatever the age.

Every node now works at once, on two threads, and reads only the parts of a row that it needs. A mark of 260 million records on three busy local nodes took 112 s.

| For keys that are gone | Why not, or result |
|---|---|
| Forget every old removal | A route withdrawn last year is the cause of today's blackhole, and diagnosis would take it for one that never existed |
| Keep the latest so many | The same, unless every answer that finds no removal becomes incomplete |
| Forget those that no rack's packets can match | Built. With 30 days swept to 10, 137 million of about 150 million old changes went, and a node's state from 3.5 to 1.8 GiB |

What was forgotten is [written down](visible-expiry.md#what-was-forgotten). An entry and its removal go in different sweeps. A backup or a refill that read the entry before a sweep and the removal after it would otherwise show the entry as live.
That writes each block twice, and is much of why sweeps [lengthen under an unbroken peak](../../docs/performance.md#half-an-hour).

## Age

By date alone, history loaded today and dated last year vanishes at once, and so does everything after the clocks jump.
So a record must also have stayed for a while, counted in the store's own running time. That one rule covers both.
A refilled node's count starts again, so for changes the replica that has held them longest decides, device by device.
One cutoff for the whole cluster would have let a single backdated load hold up all expiry for a month.

## What went wrong

The first test on real nodes never saw its record expire. The sweep had worked, but the test's own polling had put the
record in the node's read cache. A sweep now ends by emptying every node's.
