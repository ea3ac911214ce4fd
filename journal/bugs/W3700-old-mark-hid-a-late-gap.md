# W3700: a replica that was behind hid a gap that was stated late

**Found by** `late_gaps` in `checks/promise-check`, which was written to try the feed's longer trust. The feed held. The replicas did not, and 075b8ad1 has the same fault.

**How it showed.** A writer states a gap over time that it has marked, while one node is dead, cut off or behind a thin cable. Up to 14 s later that node gave complete answers about a time inside the gap:
10 of 10,340 from `why`, `trace` and `tuples`. At first only `tuples` failed, because `why` reads 5 s beyond its window, and the test's windows ended too close to the fault.

**Cause.** A read of the past was settled by the first replica whose mark had passed its end, however old that mark was. [W624](W624-stale-index-passed-over-a-gap.md) took holes from replicas instead of the index, and never asked how old a replica's word is.
One that is catching up comes last, but a hedged read reaches it, and it answers itself sooner than any peer can.

| Option | Verdict |
|---|---|
| Never read a replica that is catching up | Under overload all say so by turns, and a paused peer could not be hedged |
| Compare every mark that is over 3 s old with a second replica | It would also cover a node that does not know that it is behind. It doubles the reads of loaded history, and was not measured |
| **Chosen:** such a mark is in doubt if only replicas that are catching up gave it, while one that has caught up is up | It is then compared or checked. If that fails, the device is `unreachable` |

**After it,** two runs had no such answer from a node that heard its cluster. `LateGapTest` holds the rule.

**What remained, until [W3701](W3701-cut-off-node-hid-a-late-gap.md) replaced this rule.** A node that hears none of a device's other replicas answers from its own copy: 42 of 150 answers with the header `fabricwise-cut-off` were complete.
Calling the device `unreachable` would end that, and also every answer about the past from the last node that is up. A node that has yet to notice that it is behind is believed too.
