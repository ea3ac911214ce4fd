# A sweep withholds what it will remove, and then reads the newest records

**The problem (L72).** A mark reads the records that exist when it begins. One that arrives later may cite a doomed record. It was acknowledged, `explain` showed its whole tree,
and then the cause was swept: 1% of the citations near the age limit, and 29 of 453 citations of gaps that were being freed.

Writers never stop, so there has to be one moment at which a record expires: a citation that was acknowledged before it keeps the cause, and one after it never finds it.
Removal cannot be that moment. It takes minutes, on several nodes, and waits up to an hour for a backup.

| Way | Verdict |
|---|---|
| Mark the new records again, until few are left | Shortens the race, and leaves all of the removal open to it |
| Voters put off a batch that cites a doomed record | Every voter would decode every cause, and writers would wait for the removal |
| A read spares what it shows | A script that polls an old id keeps it for ever, and a spared record's ancestors may be half gone |
| Call the doomed records expired at once, and then mark again | What the last pass spares would read as `expired` for a moment, though it must be kept |
| Make every read that meets a doomed record wait | Questions about the present list whole histories of keys, and would stall behind a sweep |
| Chosen | Below |

These were judged on paper. Only the last was built.

1. The leader marks the records that have arrived since, on every device, while each pass halves their number.
2. Every node that is up *withholds* the doomed records (`Withheld`). A look-up of one by id waits, and so does a select that could resolve a citation by key to one.
3. One more pass reads all that was acknowledged by then. Its ancestors are spared.
4. The nodes are told the outcome, and the rest reads as `expired`. A node that has restarted since step 2 says so, and the sweep is postponed.
5. The records are removed, and the nodes let go.

The check sits where a question is answered, and not in the replicas, since that is where the caches are. A read that overlaps step 5 is made again.
Gaps take the same path. Only those of streams that some node is ready to free are withheld, since the rest of an ended incarnation stays.

**Cost.** Two or more passes over the list of devices in each sweep that removes something, and the doomed set on every node while it lasts. An incarnation of gaps is freed one sweep later.
A read of a withheld record waits for step 3, at most 5 s and then `unreachable`, and up to 0.5 s for the removal. Sweeps wait while the nodes are being upgraded. Not measured at full load.

**Checked.** The finder's script lost 0 of 447 causes that were cited near the limit. The quick `retention` trial held, and so did eight power cuts during sweeps.
In a rolling upgrade from 8018822 under an age of 4 s, recording went on, and sweeps paused from the first upgraded node until the last.

**What is left.** A node that is away during step 2, or restarts after step 4, can show an expired record until its copy is swept. The citation came after the expiry, so nothing is removed that had to stay.
Exports and lists of changes read the store as it is.
