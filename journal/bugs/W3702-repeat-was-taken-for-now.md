# W3702: a prompt repeat was taken for a question about now

**Found by** reading the fix of [C3302](C3302-repeat-was-shortened-to-the-feed.md), and shown by a test.

**Cause.** A stated end under 0.1 to 0.4 s old counted as "now", and stopped at the asked node's feed. But answers ended 0.2 to 0.3 s back, so a repeat could be that young.
The node waited for frames that were on their way, which helps only if both nodes hear the same homes. With a broken link they do not, and the first may have read replicas.

| Option | Verdict, on paper |
|---|---|
| Check every stated end that the feed is short of | Nearly every question with `until` set to its own time costs a round on the replication thread, and a second diagnosis |
| Check only on a node that misses a home | The *first* node may be the one that misses it, and be ahead. And with a node dead every question would be checked |
| Hold each answer until its end is too old to pass for now | About 200 ms more for every question |
| **Chosen:** end such a window 0.5 s back, and hold only the rest | No round, and no wait for an ordinary question |

**The rule.** An end is "now" if it was at most 0.4 s old when it was asked. On a large fabric, no complete `why` is given with an end under 0.5 s old. So "now" is never a repeat.
A window that ends now stops at `History.latestEnd`. One that was answered from the replicas is held for what remains: up to 0.1 s on a live fabric, and up to 0.5 s if the node has no word of the inventory.
A node whose time is behind would think a repeat younger, so it counts by the latest frame that it has from any home.

**What went.** `FrameWait`, in which a stated end waited up to 150 ms, and the guess at a request's time on the way from the caller's clock.

**What it costs.** With all well, the present is about 0.2 s further back. It is no further once marks are 0.5 s late. `FedAnswersTest` counts 3.8 rounds with marks on time, and 3.1 with late ones.

**Nodes must agree that the fabric is small.** The first fix held no answer on a node whose feed had from 1 to 63 devices. But that is also a node that has just started, and has heard only one home.
It now holds them until every member has named its devices once, in a frame that was not full. So on a small fabric, a node that starts while another is dead holds answers about the present, by up to 0.5 s, until that one is back.
A fabric may also grow past 63 between an answer and its repeat. So an end is "now" only if the asked node had known of a large fabric for a second by then.
Holding answers on every fabric would have been simpler, but would cost each question about a small one some 0.3 s.

**Tests.** `FollowedHistoryTest.norIsOneThatIsRepeatedAtOnce` and the six after it. The expected failure had repeated a window 50 ms old, which no node now gives, so it takes the age from a first answer.
`FedAnswersTest` still demands the raw records' answer, for the same end. Two tests of the wait for frames went with it.
