# Cold code in a storm's questions

**Problem.** A node's first questions cost 48 to 63 ms of CPU on a full machine, against 24 later, and five nodes' compilers took 2.4 cores during storms.
The guess was that a storm is the first time that a node runs the code for its kind of fault.

**Chosen.** Nodes compile a method after about a fifth as many calls as the JVM's default, in both tiers (`node.options`).
That takes 13% off a storm's question and 22% off the first questions, for 0.09 more cores a node in the compilers and about 0.6 s in a start. More practice questions showed no gain.

## Where the time goes

c910bd94, with 1,008 switches and the on-call storms, five nodes on 12 cores, one run. `experiments/waits` now keeps which compiler made the code of each sample, in `stacks/*.tier`.
These samples were 5 ms apart, with async-profiler's `cstack=vm`. Shares are of the question threads' CPU, and time in the JVM counts for the code that called it.

| Seconds | CPU of a request, ms | Interpreted | First tier | Optimized |
|---|--:|--:|--:|--:|
| The first 5 of questions | 24 | 28% | 32% | 37% |
| Before the storm at the filter | 18 | 4% | 20% | 73% |
| In it | 25 | 6% | 20% | 71% |
| After the deploy | 22 | 4% | 18% | 76% |
| In its storm, with the kill | 32 | 3% | 18% | 76% |
| Before the storm at the withdrawal | 15 | 1% | 16% | 80% |
| In it | 32 | 1% | 11% | 86% |

**Wrong guess: a storm is no colder than the seconds before it.** The scenario's 400 other faults have run the same code. The cold fifth is a long tail: no method is over 0.3% of a storm.
A question runs thousands of methods a few times each. At 20 questions a second, one that runs once a question is optimized after four minutes, and until then it counts its every branch.
A storm brings many of them over the threshold at once. At full size (47347b9e) a node compiled for 4.5 s in the five seconds of a storm, and for 0.6 s in the five before.

| Other suspects | Share of the questions' CPU, from the first large storm on |
|---|---|
| Loading classes and linking lambdas | Under 0.5% |
| Deoptimizing itself | Under 0.2%. A node has about 70 in the storm at the filter, and 450 around the deploy and the kill. What then runs slowly is in the table above |
| Huge methods that stay interpreted | None among the interpreted methods with the most samples |
| Calls through an interface with many classes behind it | 9%, and no caller over 0.3% |
| `java.util.stream` and the library code that it calls, which overlaps with those | About 15%, and no caller over 0.4% |
| Contended monitors | 1.2% |

## Compiler options

`experiments/jvm-options/cold-code` squeezes the on-call storms into 125 s, at full size and half load, on an idle 32-core AMD EPYC virtual machine. Four nodes each had one set of options, and the sets moved on by a node in each of six runs.
Squeezing leaves the code colder than in the whole scenario, so the gain there may be less. The host took 6.7 cores from the first run, which collapsed; it is given apart. It took at most 0.13 from the others.

The mean CPU of a request, in ms, in each run:

| Options | First 7 s | Steady | Storms | The collapsed run's three | Compilers' cores; other threads', less questions and collector |
|---|---|---|---|---|---|
| Unchanged | 24.7, 20.6, 24.2, 28.2, 19.6 | 15.7, 14.6, 15.9, 16.7, 13.9 | 31.5, 31.2, 31.5, 36.1, 32.8 | 65, 31, 72 | 0.36; 1.69 |
| **Lower thresholds, chosen** | 20.6, 17.5, 16.7, 21.6, 14.7 | 15.7, 13.5, 16.0, 13.0, 14.0 | **28.9, 26.1, 28.0, 29.4, 29.1** | 73, 30, 68 | 0.45; 1.65 |
| The first tier counts no branches (`-C1ProfileBranches`) | 24.9, 22.2, 22.1, 31.9, 18.9 | 18.7, 13.9, 15.6, 16.0, 16.9 | 36.0, 28.5, 30.5, 34.5, 40.0 | 60, 38, 79 | 0.41; 1.75 |
| Four classes to a call's profile, and one of 40% is inlined | 28.7, 20.0, 21.6, 30.5, 23.5 | 17.1, 15.8, 14.5, 15.7, 15.4 | 32.5, 30.1, 31.1, 30.4, 32.4 | 65, 36, 68 | 0.35; 1.70 |

The chosen node was the cheapest of the four in first questions and in storms, in each of the five runs. Its steady gain of 6% is within the noise.
The two tiers' thresholds were lowered together, so their shares are not known. The killed node kept the defaults in these runs.

**A start costs more.** `cluster up` with one empty node, on two cores of a busy machine, three times each in turn: the node took 6.4 to 6.8 s of CPU for 4.2 to 5.2, and the command 5.1 to 5.4 s for 4.1 to 4.9.
In [whole runs](../runs/oncall-cb6940d.md), with other changes too, a restart took 5.1 to 5.7 s for 3.8 to 5.5. One node's compiled code peaked at 90 to 93 MiB for 85 to 86, of the 240 that it may have.

[An earlier trial](jvm-options.md) of the second tier's thresholds saw nothing. It judged by a node's cores over the whole run, of which storms' questions are a few percent.

## More practice

**The one cold node is the one that has come back.** It asks no practice question while it stands by. On five machines (7ff144fe) that lasted until the storm at the pause, where its questions cost 177 ms each and its peers' 35 to 88.

`experiments/jvm-options/more-practice.patch` lets it practise while it stands by. It also pretends faults at the destination and at a neighbour, and asks through the same views of the history as a real question. It alternated with the unchanged code in the six runs above.

| | Unchanged, without the collapsed run | More practice |
|---|---|---|
| The returned node's first real questions, ms of CPU | 462, 391 | 300, 392, 293 |
| Its questions in the storm at the pause | 120, 130 | 171, 98, 102 |
| The other nodes' first questions | 20, 28 | 25, 21, 19 |
| Catching up, s | 14.7, 15.7 | 17.6, 18.6, 14.5 |

**It is not used.** Practice rests twice as long as it works, so it got at most 0.14 cores in the first seconds, and this node caught up in 15 s. Its compilers were busy throughout, with 1.2 to 1.5 cores.
It may gain where catching up takes longer and cores are idle. That was not run. Nor was practice through HTTP, since the HTTP threads are a small part of a question.
