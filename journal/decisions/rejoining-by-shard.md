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

## Results

Single runs of the tape on twelve cores, with the node dead for about 30 s. Seconds are from when it listens, since the start itself took from 9 to 15 s with the same code, mostly touching new memory.

| Code | Load during the return | State level | All level |
|---|---|--:|--:|
| Before | 500,000 records and 20 million packets a second, which fills the cores | Over 42: 43% was left | Over 42 |
| Joining by shard, and large fetches | The same | 42 | 44 |
| Packets after their state, and [cheaper rounds](a-loop-with-slack.md) | The same | 38 | 40 |
| The same | A quarter of that, after the same absence | 17 | 18 |

**The aim of 20 s from the start is missed.** With full cores the copying threads get 1.2 cores, and unsealing and indexing take about 30 core-seconds. For its first 10 s the node mostly compiles.
With cores to spare they still took only 1.2, since each peer's one fetch was read, sent and unpacked in turn. So a node that is far behind now has two out to each peer.

A pause of another node just after the return had left some streams without an acknowledgement for 5 s. With the node level by then, p99 was 67 to 149 ms.

## A trap

"No promise rests on it" was true for a few minutes. [W3701](../bugs/W3701-cut-off-node-hid-a-late-gap.md) then let one replica speak for a device while no coordinator lacks a vote. A coordinator that leaves a node out now says so too.
