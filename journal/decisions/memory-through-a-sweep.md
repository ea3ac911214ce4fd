# What a node has in memory outlasts a sweep

## The problem

On five machines at the full load, with ages of 6 minutes, 88% of the questions were refused from the first sweep on, for good. On three nodes and 752 switches, with the floor 100 minutes
from every window, a question about a new fault went from 45 reads that memory could not answer to 306 ([C6801](../bugs/C6801-a-sweep-made-every-question-costly.md)).

Emptied caches explain a bad minute, but not "for good". The first guess was that sweeps came too often for the caches to refill. That was wrong. There were five causes:

1. Each replica writes its own time for a sweep into its stubs, and `Coverage.hasSamePast` compared those. From the first sweep on, no table, slice or select that came from one replica
   went with the feed's word from another. Tests had missed it: theirs swept both replicas with the same time, or had one store.
2. The end of a sweep emptied every cache, and each read that was then under way emptied them all again.
3. While records were withheld, which is all through the removal, `memoryOf` served no device. Every read also took one monitor.
4. Replicas remove device by device, each in its own order. A question met one higher floor after another, started again for each, and after four called a device `unreachable`.
5. A slice began at the floor, so every look below it was a read of each switch.

## The options

| Option | Numbers | Verdict |
|---|---|---|
| Keep a select through a sweep if each of its items adds a key of its own | New faults 356 reads to 232, old ones 2,007 to 1,105 | A second copy of what the sweep keeps, and no help with cause 1 |
| After one restart, give the question the new floor for every device | With that one, `unreachable` answers from 18 to 0 | It gives a floor to devices that lose nothing, and the question then gets no memory for any that is still unswept |
| Serve only selects from the floor on | On paper | Needs no list of records. But searches read whole histories of keys, from time 0 |
| Let the leader date the sweep | On paper | An export needs each replica's own time, to tell whether a removal went while it ran. Stored stubs would differ anyway |
| Go through all caches when the sweep ends | On paper | Needs a lock against every read under way, and pays for entries that nobody will use |
| Hide the records from the decision on | On paper | A replica that is not yet swept would say that no version is missing before the first one shown |
| **Raise all floors at the decision, and thin an entry when it is next used** | Below | Chosen |

## What was built

Every node is already told which records go, and each device's new floor. `KnownSweeps` keeps the last such decision.

- From the decision on, the node shows the new floor for every device that loses records, whichever replica speaks. Records that are left beneath a floor do no harm. Only a question that is under way at that moment starts again.
- Replicas that differ only in the times of their sweeps are shown with one coverage.
- An entry carries its coverage, and the number of sweeps that were over when its read began. After the removal it loses the swept records, and is used on. One that has slept through two sweeps, or met one of which the node was not told, is read again.
- Records by id are what an answer cites, so those are taken out at once.
- Memory refuses only a select that would resolve a citation to a withheld version.
- A destination's slice grows backwards for a look that joins on to it, up to two hours.

## Gains

C6801's script, one run each on a shared machine, so the counts mean more than the times. Means for one question.

| | Before a sweep | e7ffd55 | With the first four |
|---|--:|--:|--:|
| New faults: reads, and rounds | 45, 2.1 | 306, 19.9 | 44, 2.1 |
| Faults older than the floor: reads, and rounds | 58 to 140, 5 to 10 | 5,266, 111 | 304, 13 |
| All questions: CPU, ms | 19 | 67 | 23 |
| Of 2,100: refused; with a device `unreachable` | 0; 0 | 254; 36 | 0; 0 |

## Costs

The last sweep's set of records stays in memory until the next. A member already kept its own copy that long. The first question to use a followed table after a sweep builds it again from what is left.
An answer says `expired` from the decision, where it did from each device's removal.
