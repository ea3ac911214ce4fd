# Making every expiry visible

## The problem

Three nodes kept 30 s of everything while keys were rewritten. In 100 s, seven listings about expired times were stale or empty, and called complete.
Reading the code showed a second way: the sweep [forgets](retention.md#at-full-load) removed entries outside the racks' blocks, and a rack, rewrite or rule
that came later took them for entries that never existed. The docs admitted that one.

## Merging two reads

A question kept, for each device, the coverage with the lowest mark. A read made after a sweep has the higher mark *and* the larger hole, so its hole was the one thrown away.
The merge now takes the lower mark and the holes of both. It leaves out holes that begin after that mark: they would turn `lagging`, for which a window is pulled back, into `gap`.

## What was forgotten

Only the last was built. The others were set aside by reasoning.

| Option | Why not |
|---|---|
| Forget nothing | Over half of the simulator's changes would stay for ever |
| Work out at question time what a sweep would have spared | That depends on when each rack was *loaded*, which nothing records |
| Write down what was spared | A new block of racks would be `expired` for ever, though nothing in it was forgotten |
| List every forgotten /8 | Each stub has to carry the list, and a router with the Internet's routes has over 200 |
| For each relation, the fewest prefixes that hold what was forgotten and no rack | Built. At most one for each bit of the racks' bound |

It is in the stubs because they are all that a refill, a move and a backup copy. An older release passes over the extra field, so the format's version stays. A stub without
it is from 0.1.0. That release always spared the first rack's block, so only other addresses are doubted.

The check is where all of a question's reads pass, and not in the search for causes, so no step can omit it. It applies to reads that ask for removals, even if they find one:
an entry goes a sweep before its removal does, and a removal alone cannot be undone.

## Counts on a node that has just come back

A returning node had shown 0 packets where the others showed 25,347. That run could not be repeated, but two ways to it were found by reading, and each now has a test.

- A gap in counts is recorded in the state stream. The agent holds the counts' mark back until *two* replicas have the gap, and the third could have the mark without it.
  A replica now vouches for counts only up to its state's mark, and not at all if that is 1.5 s behind theirs. Checking with the peers whenever the counts' mark is
  the newer would be exact, but the two leapfrog all the time. That left a replica that misses a state batch, takes a later counts batch, and is asked within 1.5 s.
  No rule on the two marks closes this, since a watermark can keep the counts' mark behind the state's for any time. Holding the mark for 1.5 s more would, but would stall a flush in virtual
  time. So the agent now puts a notice in the counts stream itself, just before the mark, and a replica that has one checks with its peers once. It costs nothing where there is no gap.
  It is sent only once the gap is acknowledged, or a check could come too early. Packets have none, since 0.1.0 cannot read an empty packet block, and agents of 0.1.0 write none. So a replica trusts the
  lack of a notice only where a batch has promised them, and elsewhere checks before each new mark. Packet marks trail by over a second, so most reads of them checked already.
  Bounding the gap's record by when the mark arrived would need no promise, but would hold every agent's counts back by a mark of state.
- A replica that held only a later incarnation said that there was nothing before it, even when it could not reach its peers. That time is now `unreachable`.

Under slow syncs, 1 to 10 of 50 questions about old times were incomplete. To learn that a device has no counts at all, a replica also waited for that device's newest state
to be confirmed, and gave up after 500 ms. It no longer does: 0 of 97.

## A floor that moves during a question

The outside check got one complete `unexplained` in about 24,000 questions, as the first sweep passed a two-minute-old outage. Its record was lost, so its fabric was replayed in memory, with a sweep by the documented rules.

| Which reads found their device swept | Answers | Wrong and complete |
|---|---|---|
| All from some read on, which was the first guess | 5,070 | 0 |
| All of some devices | 6,920 | 0 |
| Some devices, from some read on | 1,800 | 0 |
| Any, as when replicas and caches differ | 1,800 | 7: that `unexplained` twice, and the controller's deploy as a second cause five times |

So the guess was too simple: a later read has to be *unswept* again. Each read did carry its hole. But the search asks once whether a device's past is known, and trusts that for its other reads, and the step that looks last saw no floor.
On generated incidents a sweep that passes device by device was enough, and lost one cause of three.

| Option | Verdict |
|---|---|
| Have each step check each read | Dozens of places, and the next one forgets |
| Say `expired` whenever two floors are met | Many reads begin at time 0, so a question about now would fail during every sweep, and for days beside a replica that missed one |
| Read a snapshot of the store | A question spans nodes and caches |
| **One floor for each stream, and start again if it rises under a read** | Chosen. A step then meets only what it meets after a sweep. Records that are left beneath a floor do no harm, since a sweep leaves some anyway |

The same test found two answers that rested on expired tables with no sweep running: a `no_fault` whose window began later than was asked, and a symptom from before the floor. Both say `expired` now.
Afterwards none of 3,768 answers about 60 incidents was complete and changed, where 8 of 3,684 had been.

## The test

`ReadsDuringSweepsTest` compares eight kinds of read with a history that forgets nothing, through caches that nobody empties after a sweep. On 0.1.0 it first fails on a
forgotten removal, and with those reads left out, on a listing.
