# W414, W461: a sample stood for pairs that had another cause

Both came with `incidents`, as tests that were expected to fail. With over 16 rack prefixes, a group of pairs was judged by its first and last, and the list called itself complete.

**Fix.** What is sampled now depends on the group's size and not the fabric's: up to 256 pairs are each asked about. An incident that rests on a sample makes the list incomplete. Pairs that still come to a drop are a group apart from those that have left it. `check` is incomplete if only a sample says that pairs at a new drop lose nothing.

| Option | Verdict |
|---|---|
| Ask about every pair | 5,376 questions for one withdrawn rack, at about 20 ms each |
| More witnesses, as for W450 | Each round of that left another case |
| Say that it is a sample | Kept |

**The price.** In a large fabric nearly every real incident makes the list incomplete, though its row is there. A group of up to 256 pairs costs that many questions, where it cost two. [Classes](../decisions/lists-by-classes.md) have since ended both, for an incident that began after the survey did.

**Harmless samples** once cleared their whole group, since every link flap would otherwise have made the list incomplete. [W6640](W6640-one-leaf-keeps-a-dead-spine.md) and [W6643](W6643-one-leaf-reroutes-late.md) were the first known cases in which that hid a fault. Samples now clear only pairs that stayed at a drop no longer than a transient, or that lost no counted packet there.

**What is left.** An idle pair that stays at a drop is still cleared by its group's harmless samples. No case is known in which that hides a fault. [every-spell.md](../decisions/every-spell.md) says why samples remain.

**Tests.** `WideIncidentsTest`, `IncidentClassesTest`, `LossListsTest`.
