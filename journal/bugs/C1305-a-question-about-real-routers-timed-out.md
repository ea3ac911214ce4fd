# C1305: a request about real routers had no answer within a minute (open)

**Found by** CI, once, at 6943bf3 on 12 busy cores. `RealFrrTest.namesTheSeededFaultBeforeAndAfterItsRepair[6]`, in which two links fail, ended after 74 s with "request timed out".
That is the client's whole 60 s. The later cases passed on the same node. No log of the node was found, so even that it was a `why` is an inference.

**At first not reproduced.** Questions about a repaired fault are [now quick](#since-then). Those about a rollout under way are not.

| Tried | Slowest `why` |
|---|---|
| That commit's jars: 34 faults on five fabrics, 25 of them failed links, 351 questions. Two fabrics shared two cores | 15.8 s |
| 49541df4 on one fabric's saved data: 70 ends of the window, 2 ms to 1 s apart, through a rollout and two repairs | 13.1 s, with six at once |

**What was seen.**
- A question about a fault that has settled takes 0.1 to 0.4 s. One about a rollout under way, or about a repaired fault, mostly takes 4 to 6 s.
- On two of the five fabrics, questions after a repair took twice as long as those just before, 10 to 16 s.
- Of 102 stacks of questions that had run for 4 s, 81 were in `UndoResults`, which replays BGP under other timings, and 57 in its `byAnotherCut`.
- By reading, the limits cannot keep a question inside the client's minute. Each search has its own, with a minute of CPU, and a question makes several searches: for rerouting, for a wider cut, before each repair, and for a shorter window.

**The best guess** is a question of several such searches, on a fraction of a core. It is not shown: the neighbouring cases took only about twice as long as here.

**Wrong guesses.**
- A change since 8d13d32. On the same data, four questions took 0.2, 4.1, 4.5 and 6.1 s at 49541df4, and 0.3, 4.7, 5.0 and 6.2 s at 8d13d32.
- The second look of `CauseSearch`: no stack was in it. `WayBack` runs only for `no_fault`. The client's `Attempt` gained no wait.

**Not taken.** One budget of CPU for a whole question. It would not end a starved one in time, and a budget of wall time would let load change answers. The test would fail on `too_large` too.

## Since then

Under load the same case took 51 s where its neighbours took 22 to 28 s. It was [C1400](C1400-a-passing-difference-taken-for-a-repair.md), which made five searches. That is probably what CI met.
[C1403 and C1405](C1403-half-applied-repairs-on-real-routers.md) timed out too.

On C1400's history, on a busy machine:

| Tried | Result | Kept |
|---|---|---|
| 183c517 | Five searches, 23 to 28 s of a node's CPU | |
| C1400's fix | Three, 11 to 13 s | Yes |
| Not searching a half-applied repair (C1403) | One, of a moment at rest: 10,000 steps, where the three took 2.2 million | Yes |
| Sharing replays within a search | Not built: 34,908 of 37,137 differences were distinct, by world and timing | No |
| Reading at once after 200 small rounds, to spare reruns | 1.4 times as fast, 1.1 when cold. It made 13,000 rounds of 3,100 | No |
| Reading each key's versions for all the moments together | Steps fell from 2.2 to 1.3 million. But a cut would see records that it does not now | No |
| Refusing a repair under way before its earlier moment is searched | 15% less | No |

The time is CPU, not waiting: 215 waits for reads took 1.2 s of 30.

After 7e1790c, four windows that end 1 to 500 ms into the lab's seed 16 took 1.3 to 3.6 s of CPU each when warm, and allocated 1.1 to 3.2 GB. `byAnotherCut` is 59% of that, in rules that are run whole, five deep, for each cut. Nothing was changed for it.

**Left to try.** 95% of a replay's differences are empty, and are worked out again for each world.

**Test.** Its script in checks/known-bugs is expected to fail. On `lab frr --seed 16`, a window that ends 1 ms after the loss began took 25 s, in one run with cores to spare. That may well become a minute on busy ones.
