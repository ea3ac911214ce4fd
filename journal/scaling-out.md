# What broke at each size

All runs were on virtual machines whose traffic goes through a tunnel that uses their own cores, about one on a busy
recorder. Each size was run once, and the code changed between sizes. [docs/scaling.md](../docs/scaling.md) has the figures.

## 5 recorders of 4 cores: a store full of what it cannot seal

Tallgrass held for 20 s, until questions began and the CPU ran out. Acknowledged packets then fell to nothing, and stayed there
after the load had ended. My first guess was the packet budget, which was reached at about the same time. But the sealer and the disk
were idle. Unconfirmed tails had filled the memory. They cannot be sealed, and no replica had room to copy another's, so none could be
confirmed. Repair now has room above that limit. With 8 cores the same load never got there.

## 10 recorders: the simulator

Summaries made the simulator slow, which I had not expected of smaller tables. A switch learnt classes rack by rack, so each retagged
summary cost a run of the rules for each of its 16 or 32 racks. It now learns the summary once. That was not all of it: two zones at full load still got
57 of 80 million packets a second from seven hosts, with a flat profile of cache misses. So the curve is at half load.

The final checks also began while the killed node was still starting, and called its records unreadable. They now wait.

## 20 recorders: routing by the cube

The first state took 127 s, of which 90 were one thread deriving reachability. To settle one far agg, the join went through the spines
of every other zone. Reordering it and pairing a pod's aggs first gave 84 s. Pairing aggs with cores, once for all classes, followed:
eight zones then took 184 s in all, and ten about 170 s before their last acknowledgements.

## 40 recorders: frames

Nodes 5 to 7 stopped answering pings as soon as questions began, and the median wait was 38 s. They held `inventory` and `config`, so I
suspected reads. But 400 questions on the quiet cluster loaded all nodes about evenly. Node 6 had 40% more packets than a typical
node and 70% more time on its protocol thread, and node 7 was a slow machine. The tunnels were busy on every node, which points at the number of messages. Two things multiply them.

| What | Why | Change |
|---|---|---|
| Frames | Every agent sent every node a frame each 5 ms, so they grew with agents times nodes | The spacing grows with the nodes, to 30 ms |
| A question's calls | Each shard was read from the first of its three neighbours, so a round touched every node | Every third node is preferred |

With the first alone, 50 nodes acknowledged in 120 ms at p99, against 17 s on 40, and the median acknowledgement went from 19 to 35 ms.
The machines and the placement also differed, so that is evidence and not proof. The second has run only on 10 nodes.

## 50 recorders: resends

Six neighbouring nodes filled up during the first state, and stayed full for four minutes. Their sealers were idle, and they took each
other for dead. The 52 agents were resending refused batches twice a second, which filled those nodes' network. With the agents
paused, all six caught up in 16 s. Resends of large batches are now rationed. A window for each link was the other candidate, but one stuck
device would then slow all that share the link. The ration has a test, and has not been run at this size.

In the timed run the simulators fell behind, with most hosts half idle. Counts close only when every share is done, so 870 answers
were incomplete. The busiest pair alone is 5 million packets a second through one source and one destination, and is the likely limit.

## 200 machines: a late script

The first run scored 1,566 answers as wrong. The faults had been made late, one that was due at 41 s at 68, and nothing said so.
Each step waited for workers on one-core machines, and for a courier's pause towards every share. A late step is now a violation, and a step waits only for the shares that it
changes, without the pause. The second run had the old code and 15 extra incidents in place of 200, and every answer was right.

Each agent used to open three connections to every node, which would be 150,000 for 1,000 agents and 50 nodes. It now opens those that it needs.

## Placement

Weighting each shard by its load and evening out the sums would move shards at every rollout, and back at night, each with 30 days of history.
So numbers of shards stay equal, and load is evened by trades, over ten-minute windows. No run on these machines was long enough to see one. On six local
nodes in three zones, with 30 s windows and ten busy pairs, the first window brought three trades and the second none, and every promise held.

## What would break next

- A question's rounds. At 1 ms a round trip, with the slowest of a dozen nodes deciding each, fewer rounds matter more than less CPU.
- One hot device. A ToR with 2.5% of all packets is on three nodes, whatever the placement.
- The 256 shards, at a few hundred nodes. Pings between all pairs come at about the same size.
- In the simulator, the one thread that derives reachability, and the one that sends the busiest pair.
