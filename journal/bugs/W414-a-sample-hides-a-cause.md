# W414, W461: a sample stood for pairs that had another cause

Both came with `incidents`, as tests that were expected to fail. With over 16 rack prefixes, a group of pairs was judged by its first and last, and the list called itself complete.

**Fix.** What is sampled now depends on the group's size and not the fabric's: up to 256 pairs are each asked about. An incident that rests on a sample makes the list incomplete. Pairs that still come to a drop are a group apart from those that have left it. `check` is incomplete if only a sample says that pairs at a new drop lose nothing.

| Option | Verdict |
|---|---|
| Ask about every pair | 5,376 questions for one withdrawn rack, at about 20 ms each |
| More witnesses, as for W450 | Each round of that left another case |
| Say that it is a sample | Kept |

**The price.** In a large fabric nearly every real incident makes the list incomplete, though its row is there. A group of up to 256 pairs costs that many questions, where it cost two. An outage table for each destination would end both.

**What is left.** A large group whose samples are all harmless is still taken to be so. Otherwise every link flap would make the list incomplete. No case is known in which that hides a fault.

**Tests.** `WideIncidentsTest`, `LossListsTest`.
