# Fewer reads in the search for causes

**The problem.** With the index and shared inputs, the search was still 60% of a fault's CPU in the question harness (289 questions of a quarter of oncall). A fault that is over cost 4,656 reads, against 1,459 while open.
A profile, and a print of every batch, showed where:

| Share of CPU | Where |
|--:|---|
| 17% | The guesses, mostly reading statements at the moment and half way to it |
| 8.5% | Replaying a repaired fault's own undo again, only to look for a rival. [Gone too](cheaper-causes.md) |
| 6.3% | Reading the versions of all the thousand tables on the paths, to see whether only the repair had touched them |
| 6.6% | Finding candidates |
| Under 1.2% | The trigger, which I had expected to matter |

**Each change alone,** on 98 questions, with every answer's JSON the same:

| | Reads, over | MB, over | Rounds, over | Rounds, open | CPU p50, over | CPU p50, open |
|---|--:|--:|--:|--:|--:|--:|
| Before | 2,790 | 46.4 | 35.4 | 25.7 | 97 ms | 86 ms |
| Read the versions only of tables that differ | 1,556 | 39.4 | 34.0 | 25.7 | 85 ms | 79 ms |
| Statements and full tables in one round | 2,790 | 46.3 | 34.9 | 25.1 | 96 ms | 92 ms |

    experiments/questions/run ask FOLDER every=130,nodes=1,only=simple+gone

Each ran once, in a cold JVM on a busy machine. So the counts hold and the times show nothing: the first change cannot touch open faults, and their time moved by 8%.
It no longer sees an entry that came and went while the repair was on its way. That leaves both tables the same.

**Not done.** Reading only what an answer shows takes about 1 ms. A replay that delivers still walks all 186 switches, and reads `table_full` on each, though almost none has ever written it.
I saw no exact way to skip the statements: one lagging switch can leave a change of any age pending.
