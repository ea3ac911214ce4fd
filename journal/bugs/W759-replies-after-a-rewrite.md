# W759: after a rewrite, replies were traced from the rack that got nothing

**Found by** a model testing answers and lists.

**How it showed.** `trace` delivered at tor-3, and had all replies arrive from tor-2, while tor-3 denied them.

**Cause.** `FlowClass.reversed` knows no rewrites.

**Fix.** `WayBack` starts each share of the replies at the address where the packets were delivered. If that is in no rack, `trace` is incomplete.

**Test.** `RewrittenRepliesTest`.

**Cost.** One read of the inventory and one trace for each such address.
