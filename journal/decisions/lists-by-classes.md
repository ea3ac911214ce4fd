# Lists by classes

## The problem

At 6,000 switches a node's first `incidents` ran out of its 40 s. Every incident of over 256 pairs made the list incomplete, and silent loss was not looked for with over 512 prefixes.

All times here are CPU of the listing thread, one run each, on a machine with three to six busy threads for each core. They are perhaps twice those of an idle one. Most are from `experiments/questions/run incidents`, whose questions have no controller in memory and cost ten times what a node's do.

## The first list

The fabric of C6641 has 32 million routes and 4.6 million members. The least work is to copy two bytes for each route, and to look up a way for each pair: about 0.2 s.

| Part | Before | After | How |
|---|--:|--:|---|
| Loading the tables | 21 s | 1.2 s | The index gives *slices*: 128 routes' numbers, or one group's members. Equal slices are placed once, and copied as numbers |
| The first walk | 10 s | 2.0 to 2.7 s | A switch's ways are looked up for 128 destinations in a row. Alike switches share their wiring, and walks share what lies beyond a way |
| Questions | 54 | 8, and 4 replays | Classes |

On a node whose index was full, the first list took 9.5 s and was complete and right. Later ones took 45 to 80 ms, and 0.2 s when counts were due. That was before walks shared their ways. Its 7.6 s of CPU were the walk (2.5 s), classes (1.4), counts (1.1), the changes (1.1), loading (1.0) and the inventory (0.5), mostly in code that had yet to be compiled.

**Building the survey with the node** was not tried. It has to be followed from then on. At half load that is about 0.3 cores for the changes and 0.1 for the counts on every node, before any question, where all five nodes may use seven.

**A wrong guess.** I took the script of C6641 to measure the survey. It asks some 25 s after 32 million routes were loaded into one node, which is busy with its index for a minute more. The list then reads the store, and took 42 s as before.

## Classes

A pair's packets arrived until it came to a drop. So only changes since then can be further causes. The sweep now notes each such *hazard*, also behind a drop, and the origin of every one is read. Pairs with a hazard of another origin are asked about as before. The rest are a class, and one question speaks for it.

No table shows a second line that wants a changed entry the same. So the replay that confirmed the causes is asked for every changed entry, and the pairs of those that it leaves are set apart.

| Option | Verdict |
|---|---|
| The same origins for every entry on the way | Each reroute would make a class, and a pod's wall would need 258,000 reads. Not built |
| Classes by the switches' colours in the wiring | No argument that it is exact. Not built |
| Hazards alone | Misses the second line |
| **Hazards, and one replay over all changed entries** | For a withdrawn rack, 6,000 reads (0.15 s) and a replay of 0.8 s on a node, cold |

- Sorting the replay's switches by name took it from about 1.4 s to 1.0 s, since alike ones then follow each other.
- The replay was first repeated whenever its witness was asked about again, three times for each fault. It now takes only new entries, and is repeated as it ages.
- oncall.yaml withdraws a rack every 1.5 s. So lists of the present have a ration of such work. Without any left a row is still listed, and the list is `too_large`.
- The first version missed a link that fails behind a drop on the same switch ([W8500](../bugs/W8500-link-behind-a-wide-drop.md)).

## Changes that concern most pairs

Neither is in oncall.yaml. The first column is of this work's earlier steps, and the release was not measured.

| Change | Pair by pair | By walking the fabric again |
|---|--:|--:|
| A deny of port 23 on all 5,376 racks' switches, over 4 s | Over 100 s; stopped | 30 s |
| A spine dies | 32 s | 5 to 10 s |

While that deny stands, 4 s of history cost 0.2 to 0.4 s, as without it.

Every reroute also left a set of entries behind for good, and ran the rules again for its name. Sets that no switch holds are now let go.

## Silent loss

Summing a million pairs every 5 s would take most of a core. Each switch now gives one checksum of its counts, and they add up to 0 unless some pair lost packets that nobody counted. Only then is that span summed pair by pair. For 500,000 pairs the checksums took 1.9 s for 76 s of history. Sums by bucket were rejected, since a surplus of one pair would hide another's loss.

A fabric that always loses a few packets uncounted pays for the whole sum in every span. That was not measured.

## What stands in the way

- **2 s for the first list.** See above. Right after a bulk load or a restart it waits on the store (C6641).
- **Half load** (K6885) was not run on nodes. In one process, with all of half load's reroutes and faults, a poll with nothing new cost 0.15 s, and a new fault one to three questions. Before there was a ration, 26 s of lists were all complete. With it, a first list after 46 s of faults had 91 rows, and stayed `too_large` for the 8 s that were watched.
- **An incident from before the survey** has no hazards, and is still sampled. Laying the replay's entries over the sweep, as `check` does, would show which pairs it heals.
- **An older change** that is a joint cause for a few of a class's pairs is not named. The row's causes do end their loss.
- **A member that is removed** from the group of a route that is withdrawn is no hazard, since nothing says which group the route would name.
