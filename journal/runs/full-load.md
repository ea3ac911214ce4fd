# What broke first at Tallgrass's size

Everything here was measured on one 32-core Xeon that was busy with builds and tests. The load
average was 60 to 190, and a run got 6 to 20 cores, too few for this load. So waits say nothing about a quiet
machine, and CPU times are inflated by shared caches. What the runs did show is how the system behaves when it is
short of CPU, and that was the first problem: it did not come back.

The first run was tallgrass.yaml cut to 50 s, with one kill. Nothing ran out of memory (5.1 GB resident on the
largest node), nothing was lost and no answer was wrong. But 1,031 of 3,411 questions failed, the median wait was 37 s,
and the last answer came over a minute after the last question.

What came after is in [the data path's costs](../decisions/data-path.md), [the simulator's](../decisions/simulator-cache-misses.md) and
[a question's](../decisions/cheaper-questions.md).

## Three loops that fed themselves

| Loop | How it showed | Change |
|---|---|---|
| A replica that is behind on its proposals copies ahead of them and seals what it copied. Each stale batch of one or two records then unpacks a block of 256, to be compared | 61% of two nodes' protocol threads was in `Acceptor.firstDifference` | It abstains on entries that it confirmed earlier, if the proposal is over 50 ms old. In the next run that was 5% |
| Each stream with an unconfirmed part was looked at every 100 ms, and in overload that is every stream | With the first loop gone, `Stragglers.tick` was 55% of that thread | At most 48 streams in each 5 ms tick |
| The client asked one more node every 40 ms, so in overload each question ran five times, and none was cancelled | 1,024 questions queued on every node, at 100 a second | Prompt hedges are rationed |

For the first I considered a budget of comparisons in each tick. It would have slowed the resending of a whole
file, which is legitimate and compares everything. Lateness tells the two apart, and corrects itself: abstaining is cheap,
so the queue drains.

Cancelling the losers of a hedge was not tried. Over HTTP/1.1 it closes the connection, and costs a handshake.

## Cold code

When questions began, the five nodes' optimising compilers took 4.5 cores, against 2.3 for the questions themselves. An
on-call engineer's question is nearly always a node's first. The options:

- Warm-up questions from the simulator. That would improve the figure and not the product.
- A bundled history to rehearse on. It would tie the recorder to the simulator's apps, and leave the store and the
  peers' reads cold.
- Kept: the node asks about its own fabric, two times in three through a view in which the source lost its
  routes. A profile of those shows the replay and the parsing of rules, and 62% under `Blame.find`.

The gain in waits was not measured. The compiling is only moved, and a short benchmark now counts it.

## A question's CPU

Five nodes on stored data (1,216 switches, 176 spines), the same question 100 times, four at once. The figure is the CPU of
the question and peer-read threads, over the last five of eight rounds. The answers were the same bytes.

| Question | Before, load about 60 | After, load about 150 |
|---|---|---|
| Healthy | 32 to 36 ms | 23 to 28 ms |
| Deleted announcement | 44 to 55 ms | 33 to 45 ms |
| One spine without its route | 43 to 47 ms | 39 to 46 ms |
| ACL deny | 46 to 54 ms | 40 to 45 ms |
| Discard route | 48 to 56 ms | 43 to 47 ms |

Three changes went in together. Filters became flat arrays with a kept hash; hashing and comparing them had been 10% of
the samples. Of a wide group's next hops, one is run on unread tables and the rest follow it, which took the rules from
30% of the samples to between 15 and 20%. A stream remembers which relations it has, since half of the reads are of tables
that a spine never had.

I expected half, and got a tenth to a quarter. What is left is flat: the store is a quarter to a third, and no line is over 9%.
A faulty question makes about 45 to 60 calls to the history, one after another, and after the twelfth most hold under 40 reads.

## The simulator

Its young collections took 40 to 200 ms, every second or two, and it timed the questions itself. That alone would have set
the slowest 1%, so another process now asks them.

Traffic is now dealt to threads by destination, a plain class is one number and not two objects, and sent counts are read
out once a second. Over spells of 3 to 10 s the traffic threads took 430 and 570 ns a packet before, and 230 to 340 ns after,
apart from about 450 in a run's first seconds. The machine's load differed between the runs, so this is weak evidence.

A wrong guess: the profile put 4.6% in parsing device names, so I looked for collisions in their cache. There are none.
The line was probably misattributed, since that run lacked `-XX:+DebugNonSafepoints`.

## The whole scenario

With those changes tallgrass.yaml ran to its end in 444 s, at a load average of 90 to 170. It did not hold. It carried
77,000 changes and 17 million packets a second, no answer was wrong, and every record was acknowledged. But 12,665 of
14,645 questions failed, acknowledgements took 76 s at p99, and the killed node needed 125 s to serve again. That run showed
three more things, none of whose fixes has been measured at this size.

- A queue of 1,024 questions took longer than their 60 s timeout, so nodes worked on questions that nobody was waiting
  for. Those are now skipped.
- I had given the nodes a 30 ms goal for collection pauses. Short of CPU they missed it, shrank the young generation
  to about 200 MB, and paused five times a second for 30 to 90 ms. The goal is gone again.
- Decoding blocks' directories was 10% of ingest, and half of that was only to learn when a block ends.

At a fifth of the size (1,216 switches, 80,000 changes, 6 million packets and 20 questions a second, one pause and one kill)
and a load average near 100, all 1,371 answers were right. The wait was 297 ms at p50 and 1.2 s at p99, and the killed node
was level after 23 s.

## Left alone

- The disk. Five writers got about 110 MB/s each from it with a sync for each MiB. Three copies of Tallgrass's packets
  are 340 MB/s before the journal, so on one machine the disk may be the next limit.
