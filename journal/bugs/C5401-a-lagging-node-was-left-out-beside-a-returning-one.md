# C5401: a lagging node was left out beside a returning one

**Found by** a run with 95 agents on their own hosts, at a quarter of the load. Ten seconds after a killed node had returned, some streams had no acknowledgement for 3 to 5 s, and 236 answers were incomplete.

**Cause.** The profiles show two full replication threads: the returning node's, and its slowest neighbour's, at 75% on a core and 20% waiting for one. Most of the neighbour's work was the cost of many small rounds.
Rounds that needed one of the two piled up, and looking through them at each tick took another 11% of its thread. Resent batches took 14%.

By the code, such a neighbour is left out once it is a second late, since a returning node did not count among the others. Their shared streams then have holes on two replicas. **The run did not keep the refusals, so that step is not shown.**

**Fix.**

| Change | Why |
|---|---|
| No replica becomes the laggard while another is returning | Its batches are refused for a moment, which makes no hole |
| A tick looks at all rounds only when a node has gone down, or one is disputed | That cost grew with the delay |
| While rounds are slow, small frames gather for an eighth of the delay, up to 15 ms | Fewer rounds, just when the thread is full |

None was measured alone.

**Test.** `RejoiningTest.meanwhileAReplicaThatLagsIsWaitedFor`.
