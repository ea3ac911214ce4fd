# Moving shards without a leader on the data path

## The problem

A shard's three nodes change from A, B, C to A, B, D. The old quorum A and C shares no node with the new quorum B and D, and nodes hear of a
map at different times. A record acknowledged by A and C could be denied by B and D, and then deleted from C.

## Options

Only the chosen one was built, so there are no numbers for the others.

| Option | Why not |
|---|---|
| Joint quorums: two of the old and two of the new for the length of the move | Every tally, objection and "where does it end" read needs a second form, and with C dead both A and B must answer for the whole copy |
| Stop the shard, copy, switch | Writes stall for as long as the last copy takes |
| Treat D as C with a lost disk, and fence by epoch | Chosen. Catching up before voting existed already, and the write path gains one comparison for each batch |

The price is a short time after the switch in which only A and B vote. Copying first keeps it to one survey: in a drain of 192 shards under
`small.yaml`, on a machine at a load average of 145, maps followed each other 0.25 to 0.8 s apart and the drain took 14 s. Every promise held.

## What was easy to get wrong

These came from reading the catch-up code with a move in mind, before any test:

- "Surveyed A and B" is not enough for D. If A has just lost its disk, the record is on C alone. Hence the trust that goes with each survey.
- A fetch sent before a survey could be answered after it, and its "that is all" paid a debt that it knew nothing of. A peer that was emptied
  between the two could say the same. Both were possible without moves, but took a second fault to matter.
- A node that was added later, and is emptied, starts from a map in which it holds nothing. It had "caught up" at once, and so cleared the
  doubt about its disk.

## What the simulation found

It found no lost record and no wrong answer, but three ways to be stuck. Each was a handover that waited for ever for a dead node.

| Seeds that failed | Cause | Fix |
|---|---|---|
| 5 of 8,000 | I had allowed only for the leaving node to be lost. When one that stays died, and another had restarted, nobody could vouch for enough | Any one holder may be lost, if the rest have intact disks |
| 1 of 4,000 | A new node whose shards were empty had never written, so its peers could not vouch for its disk | Saving a map counts as a write |
| 1 of 10,000 | A founder that had never caught up, because another died in the first second | A disk that no peer has known to be written has cast no vote |

## Ratis

- Its own gRPC server would need a second port, and a second copy of the role and revocation checks. Its transport is four calls, so they go
  over the node's port instead. That also lets a node refuse calls for an id that it has given up.
- In 3.3.0, `RECOVER` still formats a folder that is not there, and `VoteContext` compares only the last log entries. So an old disk votes
  like a good one. The peers' memory of each disk's generation decides instead, and a doubted disk gets a new id. That memory is up to about
  0.2 s behind. A disk that is put back to a copy from within that time, right after a vote, is not noticed.
- By default a process that is paused for a minute closes its server. That is turned off.
- I assumed that a leader could remove itself. In a real drain it went on reporting itself as leader, and its node did not stop on SIGTERM. It
  now hands the leadership over first, and closing has a time limit.
- It starts 3 s after the node, on its own thread, so that it does not compete with catching up. Over 187 idle seconds, the threads that keep
  the map took about 2 s of CPU on the leader and 1 s on a follower, loading included.

## Left open

- Blocks of different shards share RocksDB blob files, so deleting a shard frees their space only when a whole file is dead.
- Load and failure zones play no part in placement.

## A leader that would not leave

A drained leader first only stepped down, and left the choice of a successor to an election. That passed on a busy
machine. On a quiet one the same node was elected again for a dozen terms running, and `KeepersTest` passed 1 run in 8
within 45 s. Why the others stood so seldom was not established. The leader now names its successor, taking the
remaining keepers in turn, and 8 runs in 8 pass.
