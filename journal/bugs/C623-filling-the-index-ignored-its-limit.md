# C623: filling the index ignored its limit, and ended a node at every start

**Found by** a model testing the index. 250 switches with 2,000 host routes of their own took 264 MB where the limit was 43.

**Cause.** The dictionary of routes frees nothing, so setting switches aside made no room, and the next one was loaded all the same. Only a reset, once a minute, emptied it.

**The fix.** The dictionary asks before it takes, and refuses at half of the index's budget. A switch that needs more is set aside, and while it is, neither its news nor its backlog is read.
The same goes for one whose tables are too large to read, which used to be tried again at every mark. How many backlogs are read at once follows the heap.

**Test.** `IndexHeapTest`, `ROUTES_OF_THEIR_OWN`.

**Cost.** Switches that do not fit are read from the store. A full dictionary is still emptied and filled again each minute, since nothing else frees the numbers of routes that are gone.
