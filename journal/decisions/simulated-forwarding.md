# Forwarding 40 million packets a second through a rule program

## The problem

Tallgrass offers 2 million flows a second over five hops. Each hop must be decided by that switch's own
tables, with the same rule program that diagnosis runs, and a template must stop being used the moment
an entry splits its class.

## What was built

A switch caches one decision for each class, filed by destination rack. The class is not the packet's
class-key fields as they stand: with 40 hosts at each end and four ports, a million pairs would make
billions of keys. On a miss the pipeline runs once over all packets to the rack, splits that space only where
an entry does, and the part that holds the packet is its class. So the cache has no idea of ACLs or
prefixes of its own. The ECMP member is left out of the class, and the pipeline is shown only the member
that the hash chose; otherwise one miss on an agg would run 44 branches.

A change retires the racks that its prefix overlaps. A change of wiring, or a group that empties or
fills, retires everything on that switch. A class that was rewritten on the way is retired by any change.
The property test against naive capture caught the removal of either of the last two rules within 8
tries.

## Measurements

All are `DiscardedLoad` on tallgrass.yaml with a 16 GB heap, on 32 cores shared with other builds
(load average 15 to 33). Rates are in the phase with 400,000 changes a second; cores include the agents.

| Version | Packets a second | Changes a second | Cores |
|---|---|---|---|
| First, ZGC, 10 traffic threads | 8 to 10 M | 265 to 313 k | 8 to 10 |
| G1 with huge pages; transit counted in the thread and read out each second; no epoch check or port list on a hit | 26 to 28 M | 400 k | 12 |
| Links as packed longs; 14 threads | 32 to 34 M | 400 k | 15 |

The second row changed four things at once, so their shares are not known. ZGC was a wrong guess: it has no
compressed pointers, and kept 10 to 13 GB where G1 keeps 6, so it was collecting all the time.

The profile is cache misses: a third in the class lookup, and a third in the agent's packet buffers.
Running the rules on a miss is 7%. Moving 32 flows a hop at a time lets their misses overlap. Switched on
and off every 3 s in one run, it took a traffic thread from 423 to 368 ns a packet (means of 6 and 7 spells).
The machine was then overloaded (load average 62), so only the ratio means anything, and the final version has
no whole-run figure.

That missed the aim of 40 million on 10 cores, and giving each thread its own destination racks did not reach it
either. [simulator-cache-misses.md](simulator-cache-misses.md) has what did.

## What trains cost

A train is decided at one moment and its packets are stamped over the following second. That showed a
real hole: `packets` asked only the switches that a pair could reach inside the window, and so left out
packets that were in flight when the path changed, while calling the list complete. The
`no_silent_loss` check found it. My first guess, that the window had been pulled back to the marks, was wrong.
