# Making a question cheap

## The problem

At Tallgrass's size the first run on a fairly quiet machine kept up until questions began, and then fell behind.
A storm is 3.4% of that scenario's questions, so it alone sets the slowest 1%, and it arrives at 350 a second.

To see why a question cost so much, five stored replicas of the 6,000-switch fabric were opened in one process, with the real
codec between them and no network. It asked 460 of the scenario's questions in turn, printed every call to the history,
and hashed the answers. The hashes stayed the same through every change below. The machine was a 32-core AMD EPYC virtual
machine at a load average of 25 to 160, so times are noisy by a factor of two. Bytes allocated and round trips are not.

| Question | CPU before | After | Allocated before | After | Calls to peers before | After, first time | After, again |
|---|--:|--:|--:|--:|--:|--:|--:|
| Healthy | 18 to 25 ms | 9 to 10 ms | 19 MB | 9 MB | 27 | 22 | 14 |
| Discard route | 24 ms | 7 to 8 ms | 23 MB | 8 MB | 28 | 11 | 1 |
| ACL deny | 25 to 29 ms | 9 to 12 ms | 31 MB | 12 MB | 35 | 19 | 2 |
| Deleted announcement | 34 to 42 ms | 13 to 15 ms | 51 MB | 16 MB | 48 | 21 | 3 |
| One spine without its route (the storm) | 36 to 47 ms | 9 to 12 ms | 50 MB | 13 MB | 38 | 23 | 2 |

"After" is with the incident already asked about on that node, except in the column that says otherwise. Live nodes took
about twice these times in their first minute.

## Reads

A trace reads six things on each of 176 spines. Two are tables that a spine never had, three hardly ever change, and only
the routes are busy. The store was 45% of the samples.

| Option | Outcome |
|---|---|
| One read for each switch, which returns all that forwarding may need | A second copy of the pipeline, in the store. Not built |
| Mirror whole quiet tables at the asker | An aggregation switch has 5,000 members, so 448 of them are about 900 MB, and a first question would load 40,000 records. Not built |
| Keep each select under the time when its relation last changed | Built. Every reply carries those times, about 30 bytes a device, so the one read of the routes validates the other five. Nothing is invalidated |
| Keep busy selects too, for their own window, read 2 s wider | Built on top, as the same cache. It took the storm from 23 calls to 2 |
| Let diagnosis see at once what is cached, and skip the batch | It would spare reruns. But the order of its work would then depend on the cache, and with it what counts against a limit. Refused, for `deterministic` |

The last-change times replaced the index's set of relations, and cost one small map for each stream.

A unary gRPC call for each batch cost as much as a quarter of all the question's samples on the client side alone, mostly in flushes and
wake-ups. Reads now share one lasting call to each peer. That change was not timed by itself.

## Tracing

- The spines of a plane hold the same entries under different ids. A switch now compares what it holds with the last switch whose rules
  were run, and takes over its decisions if they agree. The rules fell from 14% of the samples to 6%, and comparing took 5%.
  I had expected most of the 14.
- A withdrawal reaches 186 switches one by one, and each arrival was traced with fresh maps. The tracer now keeps its graph as
  objects. That took the deleted announcement from 43 MB to 23.

## A loop that fed itself

With questions cheaper, a cut of Tallgrass still collapsed: waits of 20 to 50 s, with a third of the cores idle. A mark over 600 ms old
made the replica check with its peers, on the protocol's thread. Once that thread was 600 ms behind, every batch of every question asked for
a check of up to 186 devices, and that was a fifth of the thread. A mark may now be 1.5 s old, and a check is not repeated for 200 ms.

That was not enough. I had just added the check of peers' entries to the same thread, reckoning it at 2% of a node. It was, but it was also a
quarter of the one thread that everything waits for, and the cluster fell behind for good at the kill. On the network threads it does no harm. The next run
answered all 5,079 questions rightly, the slowest in 826 ms. It was also the first with nothing else on the machine, so the two effects cannot be told apart.

## Wrong guesses

- Compact object headers cut allocation by a tenth, and the time not at all.
- More rounds of warm-up changed nothing after about 1,400 questions.
- ZGC on the recorders was to remove the pauses. On a machine that was short of CPU, three alternating runs carried the same load with either
  collector and none finished, so it showed nothing about waits. A second trial, after the simulator had been halved, ended the same way. G1 stays.
- I took the storm's 40 ms of CPU a question, four times the warm figure, for compiled code being thrown away as new branches are taken.
  Compiling without those guesses (`-XX:PerMethodTrapLimit=0`) gave a p99 of 641 ms against 669, in one run each.
- Raising a run's priority did not shield it from other work on the machine, and a profile was wasted on that.

## A second pass

The same bench, on a history at a quarter of the change rate, asked 1,500 questions of five caches that began empty. Old and new ran side by side,
and every answer hashed the same. A read from memory that no cache held took 160 ns on that machine, and explains most of the profile.

| Step | CPU for a question | For one of the storm | Its calls to peers |
|---|--:|--:|--:|
| Before | 13.8 ms | 12.2 ms | 12.8 |
| A question's traces share each switch's last run of the rules, and tables are kept by device | 12.7 | 11.2 | 12.8 |
| A flat table in front of the store's cache; a first run guesses that links exist | 11.9 | 10.1 | 12.8 |
| `glob` without wildcards is planned as an equality | | 9.1 | 12.7 |
| Small relations are read whole | no change | 9.1 | 9.6 |

- I removed code that held a sixth of the samples, and gained 8%. The cost was the first touch of each object, and it moved to the next code that touched them.
- The storm's bug names one switch. One with a wildcard still scans all 6,000, which is 2 ms.
- Reading small relations whole cut selects by 30 to 40% and calls by a quarter. The bench has no network, so it shows no gain in CPU. The size comes from the index's
  headers, because storing it would have changed the format for a hint.
- A live question costs twice what it does here. A sixth of that was hedges: with a median wait near the 40 ms after which a second node is asked, the
  client spent its whole allowance. It now hedges that soon only on a node that is answering nothing, and picks the node with the fewest requests under way.
- A question about an idle pair asks for sFlow samples. Where no such device exists, each one made its replica check with its peers, on the protocol's thread.
- Less inlining halved the compiler's work, from 30 s to 16, and made compiled questions 5% slower. The parallel collector gained 2%.
- Answers to one incident's questions could be shared, but only because the scenario's storm asks about one fixed moment. People would not, so that was not built.

## What is left

The profile is flat, and mostly cache misses. Half of a healthy question is the way back. A route that an undo restores is derived again on
each of 186 switches. A rule that picks switches by a wildcard scans all 6,000. Each is a tenth to a third of its kind of question.

## Clients

Over HTTP/1.1 each waiting question opened a connection. In overload the handshakes were a fifth of the network threads, which also carry
ingest. HTTP/2 would end that, but a connection to a machine that lost power would then hang every request on it. The client instead
keeps at most 32 requests open to a node.
