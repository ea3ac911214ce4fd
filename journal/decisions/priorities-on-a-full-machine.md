# Priorities on a full machine

**The problem.** When questions fill a machine, everything on it slows: the simulator falls behind, and a replication thread waits for a core for up to a third of its time.
Three remedies were built at once, each against the collapse at full load, and each without a run of its own.

| Remedy | Now |
|---|---|
| A simulation's recorders run 10 nicer than the simulator | Taken out |
| A node keeps at most four cores for questions on a full machine, in place of half | Taken out |
| A node's [recording threads](a-loop-with-slack.md) run 10 less nice than its others | Kept for `serve`, and not for the nodes of a local cluster |

`experiments/simulator-trials/nicer-recorders-and-four-cores.diff` puts the first two back.

## The runs

All are single, at half of oncall's load, on one 32-core machine. Waits are the p99, in ms, of the worst 5 s.

| | All three, with a profiler | None | None, and no limit on begun questions |
|---|--:|--:|--:|
| Steady, p50 at 75 s | 18 | 23 | 47 |
| The storm with no fault | 2,435 | 1,191 | 2,742 |
| The storm at the kill | 5,358, with refusals | 3,398 | 2,245 |
| Acknowledgements in those storms | 166; 418 | 459; 465 | 656; 914 |

With all three, in the first storm, question threads ran on 7 cores and waited for 33, while 4 were idle. Acknowledgements were quicker, and the questions paid.
An earlier form, which left the collector's threads behind, ran on a machine about 1.6 times as slow and refused 46% of the questions.

**This is weak evidence.** The first column had a profiler, and the machine's own speed halved between the last two, as their first row shows. The first two remedies were not told apart.
They went because no run showed that they helped the waits, which are what fails, and neither prevented a collapse. The cost: in a collapse the simulator falls behind again, and answers are then graded against the wrong times.

## Recording threads ahead or not

With the first two remedies out, `fabricwise sim run scenarios/oncall.yaml --load 0.5` ran three times each way, alternately, on an idle 32-core virtual machine. The code was 7ff144fe's, less a change to a test's counts.
No run refused a question, answered one incompletely or wrongly, lost a record or broke a promise. The host took 1.3 cores in the first run, and none in the others.

| | Not ahead | Ahead |
|---|---|---|
| Both p99s of the wait are under a second | Yes; yes; no | Yes; no; no |
| Wait, p50, ms | 20.8; 20.9; 20.9 | 22.1; 22.9; 22.8 |
| Wait, p99, ms | 666; 721; 891 | 728; 931; **1,074** |
| The same, with one node down | 852; 862; **1,175** | 785; **1,075**; **1,274** |
| Acknowledgement, p99, ms | 237; 463; 422 | 208; 203; 510 |
| The simulator fell behind by, s | 0.3; 0.6; 0.3 | 0.6; 1.2; 0.4 |
| Restart; catching up, s | 5.2, 26; 5.0, 21; 5.0, 21 | 5.4, 22; 5.6, 21; 5.7, 22 |
| Recorder cores | 12.3; 12.0; 12.3 | 12.3; 12.8; 12.6 |
| Simulator cores | 3.9; 3.8; 3.9 | 3.9; 4.1; 4.0 |

Where nodes share a machine, the precedence costs the questions a little, and also pushes other programs aside. So `cluster up`, `demo` and `sim run` go without.
A node under `serve` keeps it, as in the one run on five machines that recorded everything. That run had no control.

## Wrong guesses

| Guess | Finding |
|---|---|
| Priorities would let one machine survive the full load | They make no cores. It collapsed 10 s after the first question, where it had taken 25 |
| More practice questions would warm a node | It had asked about all its 600 by then. They do not reach the code of real faults. This was read from thread times, and not tried |
