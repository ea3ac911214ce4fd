# C805: some refusals for load did not say so

**Found by** a model testing shedding. With 40 JSON writers, all 2,601 refusals lacked `Retry-After` and `fabricwise-busy`, and `status` showed no overload.

**Cause.** Only admission used `Replies.busy`. A full queue of loads, and spent budgets for bodies or reads, became a bare 503.

**The fix.** All of them reply busy, and are counted: reads under their kind, and POSTs as the new `refused_writes`.

**Test.** `RoutesTest`.

**Cost.** A client now stops after two nodes have refused a load, as it does for questions.
