# C3300: reroutes filled the forwarding index within minutes

**Found by** a profile of oncall at half load. From 150 s on, every node read the racks' filters and members from the store: 5.5 rounds a question, where it had been 2.

**Wrong guess.** It began just before a node returned, and was first put down to that node's cold index. The rounds of each node showed it on all five.

**Cause.** A reroute is a route that is named after one switch's own config line, so each has a new key. The dictionary numbered every key for all switches, at 700 bytes, and frees none. Each switch's array of pages grew with the highest number too.
The index reached its sixth of the heap, and set the racks' switches aside. Every switch's look-up of a destination also went through all those keys: 157 on average, after four minutes.

**Fix.** A key is numbered only once a second switch has had it. Until then its versions are in that switch's `OwnRoutes`, at 22 bytes each, and are trimmed with the rest.

| A quarter of oncall with all its reroutes, after 240 s | Before | After |
|---|--:|--:|
| The index, MB | 1,066, of which the dictionary 563 | 394 |

All 1,346 answers of `experiments/questions` were the same byte for byte. Their CPU went from 45 to 39 ms, on a machine too busy to trust that, and with other changes to diagnosis.

**Not chosen.** Numbering only a switch's first state would keep 6,000 copies of any later table. Freeing numbers needs a count for each, and would still take 700 bytes for 20 minutes.

**What remains.** A switch with over 8,192 such versions, or a prefix longer than 64 bits, uses the dictionary again. Members take 186 MB, though a pod's switches have the same ones.

**Test.** `OwnRoutesTest`.
