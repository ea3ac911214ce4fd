# A node is judged by shard

**Problem.** A drain, a slow node or an emptied disk cost the whole cluster its answers ([C6502](../bugs/C6502-a-drain-left-no-node-to-answer-from-memory.md), [C6505](../bugs/C6505-checks-waited-for-a-vote-that-could-not-come.md), [C6844](../bugs/C6844-a-slow-node-could-not-be-drained.md)).
`CatchUpState` knew the truth for each shard. But the feed, the checks, the order of reads, the gauges and the pace each saw one flag or one number for a node.

## What a node says now

| It says | Where | Who goes by it |
|---|---|---|
| The shards whose changes it holds in full | Each frame of the feed | The choice of homes, and second words |
| The shards moving to it, if it lacks nothing else | Pings | `status`, gauges, the order of reads, standing by |
| The shards on which it waits for an absent node | Pings | Checks, and repairs of unconfirmed tails |
| That it lacks nothing at all | Pings, as before | Sweeps, `/ready`, `node restart`, and trusting any one replica |

Nothing that decides a vote or an acknowledgement has changed. A node of 7e1790c says only the last, and is taken at that word.

| Option for the feed | Verdict |
|---|---|
| Work out from the map who is still taking over, as the prototype did | It covers no restart. A new home also took over with no overlap, since overlaps were counted by node |
| Make `caught_up` itself ignore moves | Sweeps and restarts of 7e1790c rest on it |
| **Each node names its shards** | Chosen |

## The pace of a move

Five nodes on eight shared cores, at 3 million packets a second. One is stopped for 0.4 s in every 0.48, and drained of its 153 shards. These are single runs, and the machine's load was 70 to 170, so only the last step is clear of the noise. Times include 5 to 10 s for the command.

| Step | Shards moved |
|---|---|
| Before | 39 and 50 in a minute |
| The prototype: any debt makes the node "returning" | All in 38 s, on another day |
| Queues by role, and a floor of twice the writes | 115 in 59 s; 120 in 52 s |
| Fetches outlive other shards' maps, and pieces have a least size | 103 in 53 s; 98 in 34 s |
| A pace for each peer, packets that do not yield to state, and each piece from one peer | All in 8 s |

**Wrong guesses.** That a floor was all that was missing; and then that maps and small pieces were what ate it. A trace of each fetch showed replies in 2 to 10 ms, and gaps of up to 3 s between them.
Packets were yielding to state, for a time that follows the slowest round, which the slow node set. The trace should have come first.

**The floor is half of the writes,** and not twice. Shards are copied in turn, so any rate ends. Twice the writes would have been 144 MB/s into each node at full load, however late the changes were. The prototype also raised the ceiling to 100 MB/s a peer.

**A move takes one reader,** on a node that has three quarters of its share. With the first step alone, a drain at full size moved no shard in 190 s, and raised the recorders' cores from 19 to 24 while questions were refused. Recording goes first on a node, so the delay does not show what copying takes from questions.
A node that is being filled uses all its readers, and so does one that replaces a lost node.
With all the steps, and other work on questions, a drain at full size refused nothing, and moved 139 of 154 shards in 230 s. The p99 wait of each 30 s was 0.5 to 1.4 s. That is one run.

## What stands in the way

- **The other four then ran out of cores,** and the cluster collapsed although the node was taken back: [C8208](../bugs/C8208-a-drained-nodes-return-collapses-the-cluster.md).
- **A copy of state is checked and indexed again,** at about 2 µs a record. So a refill runs at 15 to 20 MB/s as stored, where 200 is wanted. [Shipping the indexes](catching-up-in-seconds.md#not-built) is still not built.
- **A returned node cannot vote on a stream until it has all of it.** With a second node starved meanwhile, acknowledgements waited 12 s at full load. [C8207](../bugs/C8207-a-node-caught-up-at-its-slowest-peers-pace.md) shortens that time. Taking the newest records first would end it, but each hash rests on the one before.
- **A restart serves after 5.6 s** at full load, where 5 is wanted. It listens after 4.7 s, so nearly all of that comes before the protocol. It still stands by until its packets are copied.
- **Acknowledgements.** On five machines the p99 of the median second was 120 ms with all well, and 301 and 107 with a node dead, in two runs. With a node dead, its peers write a frame in turn and not together, since the coordinator waits for a second clock.
  Asking for that clock ahead of the queue was considered. It was not built, since the second run showed no gap for it to close.
