# Rivals without the third replica

**Problem.** [Ranks](rival-writers.md) decided between rivals after a lost disk, but two live replicas with a version each still waited for the third. The outside check saw up to 138 s without
a write while one node was cut off one way, or slow. In a new simulation where one fault lasts to the end, 12 of 40 seeds never finished.

A tentative version cannot have been acknowledged, so dropping it looks harmless. But the absent node may hold a lock that rests on that vote, and after a lost disk a lock wins.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Send all tentative writes through one replica | Views of who is up differ under a one-way cut, and a zombie's marks split the replicas anyway |
| A fixed order among versions, in place of ballots | A node must sometimes adopt the lower version, since it may have been acknowledged. Its lock then needs a higher rank, and so on: those are ballots |
| A new epoch in the map for each dispute | Rivals can dispute every id, and each new map restarts every survey |
| A view change for each device, as in Viewstamped Replication | It needs state for ever on each such device, and touches every rule of catching up |
| **Terms on locks, and probation** | Chosen. Agents pay a number in each proposal |

The two rounds were already Paxos's two phases, without ballots. Holding a tentative version is the promise, so only a node that drops one needs to remember anything.
One-round writes are the lowest ballot, and a stale lock would beat them. Hence probation.

## Found while designing it

- One term for a stream's whole locked part is wrong both ways when a later lock is shorter. Each lock keeps its own.
- A node that could not vouch for its locks used to hide them. An acknowledged version would then look merely firm, and lose to a stale lock. They now *lapse*: they overrule nothing, and still defend.
- My first version refused every earlier term on all devices, so each dispute spoilt all two-round writes in flight. The floor for other devices now trails by 2 to 4 s.
- A split round waited 2 s for the slow node. An objection now says whether two can settle it, and the round then ends after 50 ms.

## Clones with all disks whole

Each row is seeds 1 to 5,000. Any change to the protocol reshuffles them.

| Build | Failed | Why |
|---|---|---|
| With terms | 4 | A node took over from one that was away, copied the version that this one had voted against, and could not tell whether it had voted for it since |
| It notes what it only copied | 3 | One was handed back twice, with a one-round vote on each side. One was a dispute after a lost disk that no node reported. In one, an emptied node called itself caught up too early, so the seed took a second disk |
| A stand-in locks what it votes for; any node reports a dispute | 13 | My own mistake: a mark that was confirmed late restarted the 5 s before a report |
| Final | 0 | |

Two clones that split the live replicas still wait for the third. Either version may have been acknowledged with its vote, and only a second round for every write would tell.
A node could give way when it knows that none of its votes went to a round with the absent one. That leaves out the moment of the failure itself, so I did not build it.

## A loss that the new faults turned up

Seed 6645 had no rivals in it. One holder's disk was emptied, and then the old and the new node of a handover were both away for too long. The planner chose an heir and dropped the old node,
which held the only copy left and would have deleted it. Nodes now report whether their disk is in doubt, and the planner waits.

## Changed tests

The allowance for clones used to excuse any stall, once any disk had been lost and any device was disputed. It now covers only a cloned device whose own shard lost a disk. All other
writers must finish, all other shards must settle, and a holder must still have everything that was acknowledged.

`RivalsTest#aRaceWhileANodeIsDown*` asserted that the two survivors still differed after a second of talking, which was the defect. It now keeps them apart until the third returns.
