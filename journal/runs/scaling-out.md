# What broke at each size

All runs were on virtual machines whose traffic goes through a tunnel that uses their own cores, about one on a busy
recorder. The code changed between the first runs of each size. [Another file](scaling-8a6f2db.md) has the figures of the later curve, which is of one commit.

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
The machines and the placement also differed, so that is evidence and not proof. With both, and the changes below, 40 nodes answered every question rightly.

## 50 recorders: resends

Six neighbouring nodes filled up during the first state, and stayed full for four minutes. Their sealers were idle, and they took each
other for dead. The 52 agents were resending refused batches twice a second, which filled those nodes' network. With the agents
paused, all six caught up in 16 s. Resends of large batches are now rationed. A window for each link was the other candidate, but one stuck
device would then slow all that share the link. With the ration, 40 nodes took their first state in 142 s with no stall. 50 have not been run again.

In the timed run the simulators fell behind, with most hosts half idle. Counts close only when every share is done, so 870 answers
were incomplete. The busiest pair alone is 5 million packets a second through one source and one destination.

I blamed the one thread that sent it. But two zones with as busy a pair kept up for the 40 s that I watched on the old code, with three threads at 60%.
At 50 nodes a share had only two, because they were counted for an even part of the traffic. They are now counted with the busiest pair, and all
send it. At 40 nodes no count was then held back, though one share still fell 9 s behind. The busiest had five threads at 60%, and the cause is not known.

## Pings between all pairs

At 50 nodes each handled 1,000 pings and replies a second. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Ping less often in a large cluster | A dead node is found later, and a round of votes waits for that |
| Ping those that were talked to lately | Questions talk to a third of the nodes, so it is still the square |
| Believe a neighbour who says that a node is dead | One broken link would then take a sound node out everywhere |
| **Ping neighbours, and the others in turn or on a neighbour's word** | 60 pings a second at any size, where 50 nodes took 490. All 39 survivors of a real kill found it after 0.47 to 0.49 s |

My first version ignored a neighbour's word about a node that it had just pinged in turn, and so could find it up to 300 ms late. The others also
remember a disk's generation less exactly now. So only a neighbour vouches for a disk, and a keeper's write is told to all at once.

## Doubling

Ten simulated nodes doubled with 385 moves where 383 would do. A node had been drained below the mean, and was refilled. The planner now first makes the
moves that take no node past the mean.

Five real nodes on one overloaded machine (load averages of 57 to 120) doubled with 6 and 58 of 327 questions unanswered in full. That was mostly a lack of CPU, but a profile
showed 12% of a new node's protocol thread parsing maps. Every peer answered every ping that showed an old map with the whole new one. A map is now sent
again only to a node that stays behind. On separate machines every answer was right.

## Questions across zones

Counted on two narrow zones with all their spines and cores, before any cache:

| Question | Rounds | Reads | Devices |
|---|--:|--:|--:|
| Healthy, in one zone | 22 | 2,460 | 191 |
| Healthy, across zones | 30 | 16,072 | 440 |
| With a cause, in one zone | 41 | 1,830 | 200 |
| With a cause, across zones | 46 | 10,638 | 440 |

I had expected the rounds to be the cost. It is the reads, and 5,632 of each trace's are one `link` for each member of a spine's or core's group. Reading a switch's
links whole would make those 240. But on eight zones that is about 200,000 records for each node to fetch and keep, against 45,000, so it was not built.

A node also practised in every gap of 100 ms between real questions, and one of 40 has many such gaps. The gap that counts now grows with the nodes.

## 20 recorders at full load: the dead node's successors

All was well until the kill. From 2 s after it, nodes 3 and 4 took each other for dead about ten times each, while the others mostly heard both, and neither used over 4 of
its 8 cores. They alone held a third of the dead node's shards, and refused 670,000 batches as busy. A ping shares its connection with the changes, and
the first placement puts each node's shards on the same four neighbours. So the likely cause is that one pair's link took too much of the dead node's work. That is not
proved, and not fixed. A placement that scatters the copies would spread the work, but make questions read from more nodes.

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

- The link between a dead node's successors, as above.
- A question's calls. Its CPU rose from 74 ms on 10 nodes to 192 on 40, though with more zones more of the pairs also cross the core.
- One hot device. A ToR with 2.5% of all packets is on three nodes, whatever the placement.
- The 256 shards, at a few hundred nodes.
- In the simulator, the one thread that derives reachability, and the shares at the two ends of the busiest pair.
