# W1023: a cut-off node lists a pair's packets without its drops

**Found by** a model testing the core with one node cut off.

**How it showed.** A complete `packets` had 50 delivered, and none of the 50 that a spine off the tables' way had dropped.

**Cause.** The route took the names from a census of devices, and ignored that it was partial.

**Fix.** As in W1022, "there are no others" counts only once peers have been asked. Every list gets the names through `EveryDevice`, which gives 503 for a partial census.
`packets` looks at them only if the pair's counts do not add up.

**Test.** `EveryDeviceTest`. It uses the new class, so only the script that found the bug showed it before.

**Cost.** Such a list is refused while some shard lacks two nodes.
