# Fewer rounds for a storm's question

## The problem

On five recorders a storm's question made six rounds to peers, of 20 ms each, where a steady one made 2.6. Every asker has another source, so nothing of its own switches is cached.
`experiments/questions` with `-Dtrace=true` shows what each round is for. A question about `wall` read, one after another:

1. the pair's counts;
2. its routes' ids, with the destination's records;
3. the members and links on its path;
4. its switch's statements;
5. the records that those cite, a level at a time: the routing and topology apps, and the inventory.

Questions about a withdrawal also read every recent version of the route on 176 spines, for the one that had removed it. That was 9% of all questions' CPU.

## What each change gains

Rounds for each question, on one node with its share of the pairs: 1,013 questions of a quarter of oncall. The answers are the same byte for byte.

| | `wall` | `one-plane` | `withdrawn` | Simple faults | All |
|---|--:|--:|--:|--:|--:|
| Before | 7.2 | 4.6 | 5.1 | 3.5 | 3.2 |
| `QuietDevices`, `RouteChanges`, and entries kept by id | 5.9 | 3.4 | 6.0 | 3.4 | 3.0 |
| And `LikelyReads` | 4.6 | 2.1 | 2.8 | 2.9 | 2.3 |

The harness holds no agg's tables, though a live node holds those that are asked for. That is about 0.7 of the rounds of `wall` and `withdrawn`. The three changes of the second row were not run apart.

- **`QuietDevices`** holds the inventory and the apps' main devices whole, by id. [That was rejected](answering-as-of-the-feed.md#not-built-the-control-plane-by-id) for the collector's sake, so the records stay encoded, 1,024 to an array.
- **`RouteChanges`** reads only the instant at which the index shows a route to change, once for each node. Fetching changes fell from 8.8% of the CPU to 1.3%, though on another sample of questions. Alone it cost `withdrawn` a round, since the wide read had also served the search.
- **`LikelyReads`** names what an answer about the last leak will probably read, and that travels with the counts. It changes no result, so it may guess wrongly.

## Fewer reads

| Change | Gain |
|---|---|
| A planned slice is brought up to date only if some question has wanted it | 63 reads of stores for each question, from 76, in the same 2.2 rounds |
| `RoutesOnce` is deleted | 110 lines and one layer. On a large fabric it saved no round or read. From raw records it saved 0.9% of the pinned reads |
| Transients find the leak before or after theirs by its time, and outages with no filter skip the search for routine ones | Both were quadratic in a rollout's switches, and 1.2% of the CPU together. Not measured afterwards |

## Not chosen

| Option | Why not |
|---|---|
| Fetch all the likely reads for every question | A pair that is asked again mostly needs none, and bringing a destination's records up to date takes 70 reads. So old ones are refreshed only beside one that the node has never read |
| Plan nothing, and read each slice when it is missed | 53 reads of stores, but 2.9 rounds, and 13 at p99 in place of 7 |
| Send each question's reads to the one peer that has all that this node lacks | That is so already with five nodes. But a chain of causes passes to and fro between the two |
| Fetch a missing record's neighbours with it | Each source cites other parts of the inventory, so nearly every question would still miss |
