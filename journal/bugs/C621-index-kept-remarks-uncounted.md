# C621: the index kept routes' remarks uncounted, and every node ran out of heap

**Found by** a model testing the index. Routes with a 2 kB description ended all three 256 MiB nodes after about 76,000, with no question asked.

**Cause.** `RouteDictionary` kept a whole route as the example of each key, and 65,536 more to know again by identity. It counted 400 bytes for the first, and nothing for the second.

**The fix.** All that the index keeps is charged to one `Budget` at its real size, which `TupleBytes` gives. An example has no remarks, and the recent routes are held weakly. The same mistake was in four more places:

- A tuple that switches share was charged to its first holder, and so to nobody once that was set aside. `SharedTuples` counts the holders.
- What questions add (cited routes, look-ups by destination) was never charged.
- The feed's cache of decoded tuples had 65,536 places whatever the heap. It now takes a sixty-fourth.
- A text with one character beyond Latin-1 takes twice its length. That holds for what requests read too.

**Test.** `IndexHeapTest` offers five kinds of table in a JVM of its own, and compares the charge with the measured heap. All five failed before.

**Cost.** A pass over each text's characters, and a lock for each shared tuple that is added. A heap under 4 GiB shares fewer decoded tuples. Neither was timed.
