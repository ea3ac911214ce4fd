# A returning node joins its shards one by one

**Problem.** At full load on five machines, a node that had been dead for 40 s [caught up after 108](../runs/where-the-time-goes.md). Its state took 38 s, with half of its cores idle.
On the tape (500,000 records and 20 million packets a second, twelve full cores), a trace of the node showed three causes:

1. **It was sent every live proposal, and could use none.** For 12 s after it listened, tasks waited 0.2 to 1.6 s for its cold protocol thread, and it copied 5 MB a second.
2. **A fetch of state was 1 MiB**, unless nearly all of the last had been sealed blocks, and counts never are. One is out to each peer, and its five turns on two busy threads took 0.2 s. That is 150 streams a second, of 7,300.
3. **Packets were copied in vain.** A node votes on a device's packets only once it has its state. So packets that came first fell behind again, and their backlog rose three times.

## Options

| Option | Verdict |
|---|---|
| Abstain more cheaply | [Done before](returning-nodes.md). The bytes must still be decrypted, parsed and looked up, by code that is not compiled yet |
| No proposals until the first pass has ended | Every stream then has a hole again, and all the cold code meets the full load at once |
| Packets rejoin at the head, and the hole is filled later | It moves the same bytes, and needs holes that are neither held nor expired in every rule |
| **Join shard by shard, about 1,000 streams ahead of the fetches** | Chosen. Two numbers in a ping, on which no promise rests: a coordinator that leaves the node out does what a lossy link does |

The lead is what lets one pass do: the live batches that a node keeps reach back to where the copy ends. A node that stands by also fetches 8 MiB at a time, no longer asks again while it is unpacking a reply,
and has a fixed floor for its pace, since it no longer sees the writes that the old floor was a multiple of.
