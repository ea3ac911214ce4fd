# CI runs the README's test command

CI ran three Maven builds side by side, none of which was `./mvnw verify`. A failure in one module also hid the tests of those that use it:
three failures of the simulator's tests were first seen when the whole build was run with failures ignored.

| Option | On 12 cores | Why not |
|---|---|---|
| Three builds, and several steps at once | Not measured; 592 s on 32 cores, cut short by failures | Real nodes take a starved peer for a dead one, and the README's command is never run |
| `verify`, and then the other steps in turn | 20 minutes, and about 7 more | Too near the limit of 25 |
| **`verify`, with the other steps in turn beside it** | As long as `verify` | Chosen |

`verify` starts no cluster in its first minutes, which is when most of the other steps run. They use a copy of the checkout, since `verify` replaces the jars.
On fewer than 8 cores everything runs in turn.

## More test JVMs

On 12 cores `verify` took 1,158 s, with three test JVMs for each module. The classes' times add up to 2,960 s, and the modules run in a chain: diagnosis, recorder, simulator, cli.
Recorder's tests mostly wait, and left the cores under a tenth busy for a minute at a time. The cli's keep 9 of 12 busy.

| Module | JVMs | Before, s | After, s |
|---|--:|--:|--:|
| diagnosis | 6 | 142 | 161 |
| recorder | 6 | 366 | 265 |
| simulator | 6 | 159 | 157 |
| cli, with its longest classes first | 4 | 424 | 335 |
| All of `verify` | | 1,158 | 985 |

These are single runs, the second beside heavy work on the other cores. The guess that diagnosis and the simulator would gain too was wrong: each waits for one long class.
The aim of 12 minutes needs those classes split (`WorkLimitsTest`, `KeepersTest`, `RealFrrTest`), or modules' tests that do not wait for each other. The chain has a second cost:
a red test in recorder hides those of simulator and cli, so that merging eight branches took several runs to show all of their failures.

## Modules' tests that do not wait for each other

The README's command is now `scripts/test`: one checked build, and then three modules' tests at a time, each with a JVM for every four cores. Every module's failures show in one run.

| Option | Outcome |
|---|---|
| The turbo builder, a Maven extension that does this inside `verify` | It could not be downloaded, and was not tried |
| `verify` with failures ignored, and a check of the reports | It shows all failures, but keeps the chain. Not built |
| **A script over a repository under `target/`** | All of CI in 836 s on 12 cores, against 1,045. One run each |

We expected 620 s, from the sum of the classes' times. That was wrong: the cores were then 97% busy throughout, and CI used 118 minutes of CPU, which is 590 s on 12 cores however it is arranged.
What is left to gain is CPU, and not order.

Beside the tests, the install check ran 2.4 times slower, and once found the panel of lagging devices empty while one node of three was dead. A node empties that gauge when it does not hear a majority, or is behind.
The logs were not kept, so starvation is the likely cause and is not shown. That check now runs last, on idle cores.

## On 32 cores, order matters again

At f3c83a8 CI took 1,274 s on 32 cores. Its critical path, from the log:

| Stretch | Seconds | Busy | Change |
|---|--:|---|---|
| A quick build of the copy, and of the last release | 84 | A few cores | It runs beside the checked build, and the release is built in `upgrade` |
| The checked build | 234 | A few cores, and the promise check | None |
| cli, recorder and simulator | 656 | All cores for 530 s. Then `HardMomentsTest` (609 s, on one thread) | Its rows run three at a time, as do the tests of `MomentSurveyTest` (458 s) and `PinnedAnswersTest` (210 s) |
| The short modules, which waited for a place | 130 | Two long classes | They have a fourth place from the start, with a JVM for every ten cores |
| `install`, alone | 166 | A third of the cores | With 24 cores or more it runs during the checked build, and the tests wait for its end |

The other steps, in turn, took 930 s, and would have become the critical path. With 24 cores or more they are two chains.

`PinnedAnswersTest` was slower on 32 cores (163 and 210 s) than on 12 (118 s). Its parallel stream played an incident on every core, in a heap of 1 GB.
Told that it had 32 cores, its generated half used 296 s of CPU and had three full collections; with 3 cores it used 195 s. The simulator's tests now play eight incidents at a time.
We guessed that the serial collector would save CPU, and it did not: 223 s against 195.

No test, seed or limit changed. The price is 27 test JVMs at the peak in place of 24.

On 12 cores, with 55cf3424, `PinnedAnswersTest` then took 133 s, `HardMomentsTest` 361 s and `MomentSurveyTest` 320 s. `StoredDataTest` had grown to 710 s, so its fixtures are now shared between two classes.
The whole had not been timed on 32 cores when this was written.
