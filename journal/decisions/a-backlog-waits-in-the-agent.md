# A backlog waits in the agent

**Problem.** Once acknowledgements were two seconds late, the cluster saved less the more it was sent ([C5400](../bugs/C5400-overload-fed-itself.md)).
In the collapse at 0664e5b6, ordinary appends were 3% of the replication threads. Decoding and comparing resent batches were 21%, and checks for questions 25%.

**Method.** `experiments/recording-tape` on twelve cores of a busy machine, at 250,000 records and 10 million packets a second. Its `cores` command confines the five recorders to four cores for about 20 s.
The player counts refusals by their reason. Those told the story: "too few of its replicas have saved it" came at once, from holes on two replicas.
Every row is one run, and the host's speed varied by a third between them. The seeded simulation's figures are exact.

## Options

| Option | Verdict |
|---|---|
| Cheaper resends, compared in place | Not built. The bytes still travel three times, and the holes remain |
| Longer time limits | The round's limit guards against lost votes. [Longer timeouts let the links overflow](overload.md#what-each-first-fix-gained) |
| A queue in the coordinator, before a round's time begins | Not built. It cannot make a frame of 3 MB smaller, and its memory grows with the agents |
| `Throttle` for changes too | Not built. It acts after a second in which every link was slow, and stops all sending to probe |
| Slow the agents by the slowest replica's lag | Not built. One bad disk would set the cluster's pace |
| **A congestion window on each link; only a lone slow replica is left out** | Chosen |

## The rules

**The agent.** A link's window for changes begins at 16 KiB. While half of it is in use it doubles with each round trip, and grows by an eighth once replies take 0.3 s longer than the quickest.
From 0.6 s it is cut in proportion, by up to three quarters. A refused frame halves it, once in 0.6 s, and a full one makes the link rest for 0.1 s.
Its floor is 512 bytes for each stream. If replies are still slow there, up to a second of that is taken for the way, as with slow disks.

**The coordinator.** A replica that [owes a vote for too long](replication-protocol.md#slow-replicas) is left out only if it is three times as late as any other has lately been, or is returning. It keeps that place for 20 s. While one is returning, [no other gets it](../bugs/C5401-a-lagging-node-was-left-out-beside-a-returning-one.md).
While any other is that late, its batches are refused unchecked. That makes no hole.

## What each step gained

| Code | Records saved a second on four cores | Sent for each byte saved | State batches refused for holes or time, a second |
|---|--:|--:|--:|
| Before | 24,000 to 57,000 | 5 to 10 | 800 to 1,000 |
| The window alone, from 512 KiB | 118,000 | 1.8 to 2.5 | 180 to 270 |
| And only a lone replica is left out | 170,000 to 222,000 | 1.3 to 2.2 | 0 to 135 |
| And a small first window, cut by refusals | 140,000 to 197,000 | 1.3 to 2.2 | 18 to 220 |

Bytes are counted without the packets that were saved. After the squeeze, changes waited under 0.4 s again within 9 s in the last two rows. Before, their median was still 1.7 s after 15 s. That run also began with a larger backlog, since it had collapsed on its cold start.

| `EvenOverloadTest` | Before | After |
|---|---|---|
| One agent writes twice what fits, for 20 s | 666 records saved; 94% of the bytes were resent | 6,630; 5% |
| 200 agents with 60 MB of backlog, which is 12 s of work | 17% saved in 25 s, for 248 MB sent | All in 17 s, for 73 MB |

Bounding what may be sent twice for being late by the windows, and not by 4 MiB for each agent, took the second row from 19.4 s and 78 MB to that.

With 95 agents on their own hosts, the first load had saved 14 of its 37 million records after four and a half minutes. It now takes 59 to 83 s.

## What went wrong on the way

- **The first window began at 512 KiB, and only slow replies cut it.** That suits three agents. A thousand would have sent eight times what a coordinator admits, and been refused at once, which is not slow.
- **Empty frames are answered at once,** and reset what had been learned of slow disks. A busy device then stayed at the floor for good. Only rounds lower that figure now.
- **A cut for every refusal** took the window to its floor within one spell, since refusals take a millisecond. The one run with that rule saved 31,000 to 108,000 records a second, and was still draining 15 s after the squeeze. Its host was slow too.
- `aSlowNodeAnswersWithinASecondWheneverTheDeathComes` failed, at 1.37 s. I blamed the floor, then the packets' longer backoff, then the stop behind an overdue frame, and none changed that figure.
  A trace showed a whole window of packets going to the slow node each time that it had caught its breath, until it was taken for dead. A frame of blocks that is refused slowly now halves its window at once. The worst of the sixteen cases is 0.76 s, and was 0.91 before all this.

## Costs, and what is left

- While two replicas are slow, writes go at the pace of the slower, where they used to go on until the holes stopped them.
- In the seeded simulation, with two of five nodes five times slower than the rest, a backlog took 48 s where about 30 would do, and was sent 2.4 times. With all alike it took 22 s, and was sent 1.3 times.
- A frame that has been sent again elsewhere fills its link's window until it is answered, so streams that are routed there meanwhile wait for it.
- After a long quiet, a burst takes a few more round trips.
- Packets are refused while a replica's changes lag by 0.5 s, and each refusal has cost its bytes. Their retries now back off to 2 s.
- Holes on two replicas still arise, from rounds that time out and from nodes that are taken for down.
