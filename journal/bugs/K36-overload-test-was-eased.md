# K36: `OverloadTest` was eased, and a death beside a slow node leaves waits of over a second

**Found by** a model reading the history of the tests. [A second one](../runs/review-of-weakened-tests.md) listed what to put back.

**How it showed.** d26dfe86 changed four stories along with the code. In each the delay for a KiB fell to a quarter, and in three the packets rose fourfold.
The wait allowed after a death beside a slow node went from 1 s to 2 s. `likewiseWheneverTheDeathComes` later copied the 2 s.

**The fix of the test.** The four earlier cases are back, with their loads and limits. Each shares its story with the eased case, which stays. The sixteen times of death are also held to 1 s.

| Test | Packets a turn | Delay for a KiB, ms | Result |
|---|--:|--:|---|
| `likewiseWithFewerPacketsOnSlowerMachines` | 300 | 4 | Passes |
| `norDoesABriefOverloadOfSlowerMachines` | 300 | 20 | Passes |
| `likewiseANodeThatIsFourTimesSlowerStill` | 30 | 20 | Passes |
| `aSlowerNodeThatADeathMakesNecessaryAnswersWithinASecond` | 300 | 4 | Fails: 1.26 s |
| `aSlowNodeAnswersWithinASecondWheneverTheDeathComes` | 1,200 | 1 | Fails, first for the death at 12 s: 1.12 s |

Each wait is the changes' p99 from 3 to 8 s after the death, in simulated time. Both figures were the same to the microsecond in five processes.

**Still open.** The last two are expected to fail. The product was not changed, and the cause of what is left of the wait was not traced.
[C71](C71-repairs-of-packets-hold-up-changes.md) has the earlier work on it. No test measures the first 3 s after the death.
A slow node and a death are two faults, so P29 does not demand the second.

**Later.** The first of the two passes since [copies go ahead of rounds](../decisions/returning-nodes.md), at 0.94 s. That is no cure: at five of twelve times of death it takes over a second.

The second passes too since [votes go ahead of proposals and a returning node rejoins by shard](../decisions/rejoining-by-shard.md). The first was not run again at those twelve times. No test fails any more, so it has left the known issues.

**Cost.** The five cases took 22 s on a busy machine.
