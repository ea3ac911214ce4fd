# Halving the simulator: order, flat arrays and a lock convoy

## The problem

Tallgrass must run on one 32-core machine, beside five recorders that need 12 cores. The simulator took 12 cores on
an idle machine. On a slower one it took 16, and made only 20 to 30 million packets and 130,000 changes a second.
The aim was 6 cores, agents included.

Its profile was cache misses. A hop read about a dozen cold objects and made six (23% of the process). Each flow then
found its agent's buffers cold, and hashed the names of its five switches (25%).

## Measurements

`DiscardedLoad` on Tallgrass, with its busy phase moved to second 5: 40 million packets and 400,000 changes a second,
and a transport that discards. Cores are the range of the five-second readings from 10 to 25 s. Each row is one run,
on 32 EPYC vCPUs shared with other builds, so a difference under a core means little.

| Version | Load average | Cores | Changes a second |
|---|---|---|---|
| Before trains crossed shares and apps had workers | about 25 | 13.5 to 14.2 | 360 to 400 k |
| With both | about 25 | 14.4 to 15.2 | 400 k |
| One array for a switch's classes; paths as numbers; flows in order of destination; 10 threads, not 20 | 26 | 9.6 to 9.9 | 400 k |
| G1's marking threshold; a longer lead-in; counters in one call; trains without branches | 24 to 32 | 8.1 to 8.5 | 400 k |
| Reissued routes renew their templates; a hop's switch staged as one word | 22 to 39 | 6.8 to 7.4 | 400 k |
| Hops fetched in loops of one read | 94 | 6.0 to 6.4 | 250 k |
| Edits left to the thread that has the engine | 96 | 6.4 to 7.0 | 400 k |

## What each bottleneck was

**Cold destinations.** A ToR ends 372 flows a second, so it was cold at each. A thread now draws a tenth of a second's
pairs, sorts them by destination, and sends them at the usual even rate. The draws are the same, so the shares of the
pairs are. The price is that a rack's background flows begin in ten bunches a second; their packets still spread over
the second. A longer window would save more, but a pair's count would then depend on whether a second held three
bunches or five.

**Cold tables.** Sorting cannot help the source's side of a path. A switch's usual classes, its groups and its links
are now one array, read in three places, and a path is numbers that the agent reads through `FlowView`. I rejected a
cache of whole paths without building it: the ECMP hash makes 176 paths for a pair, and most pairs send under one flow
a second.

**Misses that did not overlap.** Moving 64 flows a hop at a time was meant to overlap their misses, but a loop body of
40 to 70 instructions leaves the processor only a few iterations to look at. With one read in each loop (`Convoy`),
lookups fell from 0.53 to 0.45 of the time that recording the flows takes. I had expected half.

**Marking without pause.** Once the rest had shrunk, G1's concurrent marking was 1.6 cores. The tables keep 6 GB live
in a heap of 12, above its default threshold of 45%, so each cycle began as the last ended. The launcher sets 75% for
the simulator.

**The rules, twice.** Running them was 0.85 cores. I took that for pairs that had never sent, and made the lead-in walk
eight flows of every active pair, which adds about 8 s. Records in the first five seconds fell from 186,000 to 32,000
a second, but the busy phase still spent 0.8 cores: 55,000 retagged routes a second, at 15 µs each. When
`Pipeline.forwardsAlike` says that the rules cannot tell a route's new version from the old, its class now keeps its
way and only takes a new template. That costs 0.3 cores.

**A lock convoy.** On a busy machine changes fell behind while their threads used only 1.5 cores. A CPU profile cannot
show that; a wall-clock one had them waiting 60% of the time for one of the rule engines. A thread that loses its core
while it holds an engine soon collects all the others behind it, since each picks its next engine at random. Now an
edit for a busy engine is left in that engine's queue (`EditQueue`). This probably also explains the slower machine's
130,000.

## What did not help

- Remembering the last `split` of a slice's name, fetching a batch's switches before changing them, and reading the
  clock once for a change, not three times. Together they left the change threads at 1.9 cores, within the noise.
- `Arrays.equals` for the rows of a block's hops: at eight fields, the call costs what it saves.

The profiler often charged a whole inlined loop to one small method, and to another in the next run. Only the totals
of large methods could be compared.

## What is left

Of 7.1 cores in the last run: the agent's packets 2.2 (54 ns each), its state records 0.7 (1.4 µs each), the rule
engines 0.9, the rest of a change 0.6, lookups and drawing the packets 2.1, and collection 0.6. A third of the agent's
cost for a packet is sealing, which reads back some 30 fields for each flow and looks for repeated hops.
