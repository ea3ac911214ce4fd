# Replay as a difference, derived on demand

## The problem

A cause is confirmed by undoing it. The design proposed finding the slice of state behind a pair and
replaying its events in order. At Tallgrass's size a pair crosses 186 switches, there are 36 million
entries, and a question may cost about 10 ms of CPU, for several candidates. Every read may be a round
trip.

## Options

| Option | Outcome |
|---|---|
| Load a slice into the engine and replay its events | Not built. The slice must be found and loaded before the first candidate, and apps that declare no rules have none |
| Undo by lineage alone | Kept only as the fallback. It cannot produce an entry that never existed, such as the route for a rack announced after a buggy deploy |
| Evaluate every rule top-down from the base tuples | Not built. It reads every app for every lookup, and silently mends undeclared bugs, so that any candidate seems to cure them |
| Recorded state plus a difference, derived for the keys that the trace asks about | Chosen |

Reads are batched by running the work optimistically: a read that is not at hand abandons its branch,
the other branches go on, and everything is fetched at once. The rule evaluator stays a plain recursion.

## Cost

Measured with a throwaway harness on Tallgrass's 6,000 switches, with 1,000 config lines an app, only the
asked racks' routes kept, and reads answered from memory. The figures are median thread CPU for the search
for causes, on a 32-core Xeon with a load average of about 45, under a profiler. They leave out the store
and the network.

| Incident | First version | Now | Selects, first and now | Batches now |
|---|---|---|---|---|
| Deny at the destination | 179 ms | 9 ms | 3,424; 502 | 22 |
| Discard at the source | 9 ms | 9 ms | 475; 463 | 17 |
| Deleted announcement | 11 ms | 10 ms | 744; 729 | 32 |
| One spine's route omitted | 120 ms | 15 ms | 2,782; 322 | 24 |
| Pin and failed link | 9 ms | 9 ms | 462; 450 | 35 |
| Undeclared dead member | 84 ms | 11 ms | 3,003; 313 | 31 |
| A rack's four uplinks gone | not measured | 115 ms | 3,048 now | 58 |

Between 2 and 8 ms of each ordinary case is tracing the pair again. Three things made the difference:

- The first version took every config line that a rule had looked at as a candidate, so one drain anywhere
  was replayed for every question. Removing a line cannot supply what is missing, so now only an edited one counts.
- Checking one reachability tuple listed all 176 of its witnesses. The cited witness is now tried first.
- The planner knows no sizes. Switching to the atom with fewer rows took the last case from 31,608 selects
  and 309 ms to the figures above.

A changed rule for the usable links, with a tuple for each of 41,000 cables, ran into the read limit
after 1.8 s and answered `too_large`. That was before the last of those changes, and is not solved. The 17
to 35 batches have not been timed on a cluster.

## Accuracy, and wrong guesses

Random incidents are checked against running the apps again without each set of changes. The first run
had 13 disagreements in 600. Five came from the generator failing one part twice, and one from an undeclared bug
that left no record. The rest were ours:

- Following progress finds a minimal set, but five times there was a smaller one. A second, bounded search by size follows it.
- We pruned undos that lose the packets sooner. Undoing a moved announcement does just that when the rack's own
  links are also down, so such undos are now only tried last.
- We took the device that holds a tuple for its maker. A rule may write to another app's device, so the maker is the app whose rule is cited.

On 2,000 fresh seeds, 1,639 of 1,648 losses were then answered rightly; docs/causes.md lists the rest. Four of the nine
come from leaving out the order of events, which matters only to a full table. With one device silenced at a
random time, 1,800 answers on 300 seeds were all unchanged or named that device.

## Two judgement calls

- When faults are each sufficient and one of them has joint causes, all are named. Picking one would be arbitrary.
- A withdrawal that made a route lose its slot in a full table is named with whatever filled the table, since undoing it ends the loss.
