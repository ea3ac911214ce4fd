# What the data path costs

Five recorders took 11 to 12.5 cores at Tallgrass's size before any question, and about the same at a twentieth of the changes.
That pointed at costs for each message and each mark, and not for each record.

## Where it went

The load is tallgrass.yaml cut to 40 s, without incidents or questions, and with one 5 s pause. Old and new ran in turn, three times each, on a
32-core AMD EPYC virtual machine that ran nothing else. The simulator and the recorders together saturated it, so **neither version got the full load**,
and the waits include waiting for a core. The threads' figures are medians over 13 s before the pause.

| | Before | After |
|---|---|---|
| Records a second | 167,000 to 186,000 | 185,000 to 200,000 |
| Packets a second, in those 13 s | 18 to 25 million | 23 to 31 million |
| Cores: network threads, receiving | 2.21 | 1.79 |
| Network threads, sending to peers | 1.24 | 0.91 |
| Protocol thread | 2.17 | 1.69 |
| Sealer and indexer | 1.08 | 1.08 |
| Syncs | 0.72 | 0.55 |
| Scrub | 0.39 | 0.19 |
| Collector | 0.70 | 0.49 |
| Practice questions and their reads, compiler | 2.9 | 2.8 |
| Whole run, all threads | 12.1 to 12.7 | 10.5 to 10.8 |
| Acknowledgement, p50 | 40 to 54 ms | 31 to 36 ms |
| Acknowledgement, p99 | 693, 754 and 1,140 ms | 336, 490 and 2,394 ms |

So the data path went from 8.5 to 6.7 cores while carrying about a tenth more records and a fifth more packets. The network threads' share includes the
practice questions' calls. The aim was 5 cores at the full load, and it is missed. The changes went in together, so their shares come from profiles:

| Cost | How it showed | Change |
|---|---|---|
| Each frame became up to twelve messages between peers, most with an envelope of their own | In the sending threads, `epoll` and system calls outweighed encryption | Proposals and confirmations wait up to 5 ms for the next votes, and syncs are 4 ms apart. Both went back to 2 ms, as told below |
| A survey's page was 16 shards, so five nodes compared everything every 0.75 s and not every 2.4 | 15% of the protocol thread, and 7% afterwards | A page is a sixteenth of the shards that the pair shares |
| A batch of one record loads some 17 cache lines, one after another | The top lines of the protocol thread were plain field reads | A proposal's streams are loaded in short loops first, so the loads overlap |
| Each record was encoded again at intake, to refuse other forms | Decoding refuses them already, and a fuzz target says so | Removed |
| A block was copied and checksummed to read its end, and its directory decoded for sealing | 8% of the store's threads | Its first 42 bytes are read |
| A message was copied once whole, and once entry by entry | 15% of the bytes allocated | Entries are slices |
| The scrub slept after every read | 19% of its thread | It sleeps for each 512 KiB |

Loading ahead did less than I expected. The loads are now 17% of the protocol thread, and a profile cannot say what they saved.

## At the full rate

`IngestLoad` offers 560,000 records and 40 million packets a second from one agent, without counts or practice questions, and leaves the machine half idle.
Each spell is 5 s. The first old run had not recovered from its warm-up in the first two spells, and is left out of those.

| Spell | Cores before | after | p50 before, ms | after | p99 before, ms | after |
|---|---|---|---|---|---|---|
| All well, 10 s after the start | 10.4 to 10.7 | 9.7 to 10.2 | 35 to 42 | 52 to 61 | 107 to 133 | 136 to 173 |
| One paused | 7.3 to 7.4 | 6.5 to 7.5 | 52 to 59 | 60 to 82 | 127 to 173 | 177 to 178 |
| Catching up | 13.5 to 14.3 | 12.6 to 13.2 | 80 to 88 | 82 to 106 | 235 to 309 | 252 to 289 |
| All well again | 9.1 to 11.4 | 8.1 to 8.7 | 36 to 79 | 59 to 66 | 133 to 210 | 165 to 225 |
| One killed | 7.7 to 8.6 | 6.6 to 7.0 | 52 to 68 | 58 to 68 | 124 to 196 | 132 to 164 |

I had reckoned that the longer spacing would add 1 ms. The median rose by about 20. A stream has one batch in flight, so a record waits for up to two round
trips, and that explains only part of it. The spacing is 2 ms again, which has not been timed on a quiet machine. Why even the old median is 35 ms is not known.
The candidates are the one thread that sends 6,000 streams, state syncs that queue behind packets on a shared disk, and the hedging described below.

## Three ways to stop for good

- **Full of unconfirmed entries.** On nodes of four cores, questions starved the rounds until unconfirmed packets filled every tail. A replica without
  room cast no vote and copied nothing, so nothing could be confirmed, sealed or freed. Raising the limit would only postpone that. A full replica now
  votes on what it holds, which needs no memory, and copies its peers' entries into a reserve of a quarter. Whatever enters the reserve is on two nodes, so
  the first rule frees it. The seeded simulation had missed this because its store has no such limit; `FullMemoryTest` gives it one.
- **A holder lost after its survey.** A node that takes over a shard copies unconfirmed entries from the peer with the best claim first. If that peer
  was then lost, it waited for ever. The slower survey shifted the simulation's schedules, and seed 2252 met it. It now passes over a lost peer, if the node
  whose place it takes has an intact disk.
- **A change of keepers that could not end.** A leader that outlived two wiped peers began to swap one in. Only the new keepers were counted in
  deciding that the group was dead. That hung 3 runs of 10.

## After a pause

The worst waits above all fell in the 5 s after the paused node resumed: 342, 803 and 2,591 ms at p99, against 125 to 271 ms in the other spells.
Agents return to a node as soon as it answers, and it then coordinates a fifth of all frames on a thread that is busy catching up. They may resend only
a tenth. So it now turns them away until it has kept up for a second, as after a start.

That alone did not help: in `IngestLoad` the p99 stayed the same, and the worst wait rose from 0.4 s to between 1.4 and 3.1 s. From reading the agent, I believe that
its patience is the cause. It is four times the quickest other node's latency, and a node that refuses answers at once. So the healthy nodes looked late and were
avoided, and batches backed off at the one that refused. Refusals no longer count as latency. The effect of that is not measured.

## Left alone

- **Fewer counts marks.** Reads round a counts mark up to its interval, so four of five say nothing. But a switch that dies would leave up to a second
  between its last mark and its recorded death, and that would make answers incomplete. I estimate the gain at a fifth of a core.
- **Sealing.** `StoreBenchmark` gives 650 ns a record and copy for it, and 360 for merges and live sets, which would be 1.7 cores at the full load. No line
  is over 7%. Sealing once and sending the block would avoid two thirds of the 650 ns, but needs a second kind of copying.
- **Collection pauses.** They were 25 to 100 ms every 2 to 3 s on each node, and the simulator's own, which hold up its agents, 60 to 90 ms. Most of a pause is copying survivors.
  The tails, 130 MB that live about 4 s, are the likely bulk. Reusing their arrays would need readers to say when they are done.
- **The disk** took 360 MB/s at 0.3 to 0.4 ms a write in the saturated runs. It was not watched at the full rate.
