# A sweep is a numbered term, and its decision is final

**The problem.** L600, W763, L704 and C706 had one shape. A sweep is a two-phase commit, but its orders named no sweep, its state was in memory, and each node judged by its own settings.

| Way | Verdict |
|---|---|
| Put the sweep's id on removals, and refuse stale ones | The paused leader's own node has not heard of the later sweep, and obeys. Its stubs then spread |
| Let a later sweep spare again what is left | Some replica may have lost it already |
| Journal each stub | A sweep would write all its blocks twice, and a kill between the decision and the removal would still show the record |
| Keep sweeps in the map's Raft log | The sets of records are megabytes, and the map's keepers need not be the nodes that hold shards |
| Chosen | Below |

These were judged on paper. Only the last was built.

1. The leader asks every node for its progress, takes the longest ages, and begins a term with a higher number. A node obeys only that term, and none after a restart. So beginning needs no write.
2. A node saves what it withholds, and the decision, before it replies. It never gives a proposal up by itself: the old limit of a minute let one node show what another called expired.
3. The leader decides last. So if it dies, either a survivor has the decision or nobody has acted on it.
4. The next leader upholds a decision that any member has, and otherwise releases the proposal.
5. A node lets go after a checkpoint, and notes the sweep as settled. One that hears of a later settled sweep takes on its peers' stubs first, and must have before it joins a term.

**Checked.** `SweepFaultsTest` has three real stores with unequal ages, and a fault before each of nine calls to each of three nodes: 27 pauses of the leader, and 162 kills, power cuts and cuts. It takes about 35 s on busy cores.

**Cost.** Three synced writes and a checkpoint on each node in each sweep, and a call a second between each two nodes. A node that has missed a sweep has all its replicas scan their blocks once.
While too few nodes are up to begin a term, undecided records stay `unreachable`. Not measured at full load.
