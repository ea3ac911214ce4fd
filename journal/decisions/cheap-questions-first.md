# Cheap questions first, and one budget for each

## The problem

Admission could not tell a question of 3 ms from one of 300. So costly questions had cheap ones refused ([C6800](../bugs/C6800-costly-questions-had-cheap-ones-refused.md)), and it protected recording by rationing all of them
([C6503](../bugs/C6503-late-marks-elsewhere-rationed-questions.md)). Each round of reads had its own limit of 5 s, so a question that met a stuck shard waited that long several times, on its thread.

## What is costly

A question is costly once it is about to pass 512 reads that memory could not answer, or has allocated 48 MB. Both are counts of work done, so they hold for any path, and cold code or a full machine changes neither.

| Questions, of 752 switches | Reads: median; 99%; most | CPU, ms |
|---|---|--:|
| Steady | 4; 275; 498 | 13 |
| In three storms | 44 to 62; 389 to 499; 709 | 16 to 26 |
| With a gap on every spine | 1,932; 4,170; 4,929 | 85 |

Every question begins as a cheap one. One that proves costly gives up its turn, and needs one from a second queue. That has the cores that the cheap ones leave, and a quarter at least. It rests on its thread until then, and so loses no work.
If 32 rest already, or the heap is tight, it lets go and starts again in its turn. Its reads tell peers to serve them from a second pool, as do those of exports, listings and the index.

Each row is one run of C6800's load: 800 cheap questions and 880 costly ones in 40 s, on two cores.

| Option | Cheap: refused; p50, ms | Costly refused | Verdict |
|---|---|--:|---|
| One queue | 351; 652 | 394 | |
| Start again in a second queue, on reading 64 switches from the store | 0; 23 | 374 | It goes by the path, and misses costly searches for causes. With a fixed quarter of eight cores it refused 80% of costly questions, where one queue refused 20% |
| By work done: 1,024 reads, judged at the next step after a batch | 308; 485 | 722 | **Failed.** The second batch has 704 reads, so most of the work was done before the verdict. Those beginnings alone filled the cheap queue |
| **By work done: 512 reads, judged before a batch** | 0; 53 | 526 | Chosen. A refused question has cost 11 ms |
| Always run whichever has done least | | | Not built. A storm's questions are alike, so all would end together, last |
| By CPU time | | | Not built. A node that has just returned takes 60 to 100 ms over every question |

**Wrong guess:** that a high threshold was the safe side. A cheap question that is taken for costly loses little while the second queue is empty. But all that a costly one does before it is known comes out of the cheap ones' cores.

## One budget

Waits that come to nothing share 5 s in a request. After that a round waits only as long as replies usually take, so healthy devices are still read. The 10 s for a turn run from the request's arrival, through both queues.

A deadline for all waits was not chosen. A listing makes hundreds of slow rounds that are answered, and `unreachable` must not mean slow.

Memory is bounded as before, by [what is read and what is built](memory-follows-the-work.md). A resting question gives up both when the heap is tight, and one that must wait for the heap counts as costly.

## No question beside an idle core

On five recorders of 8 cores at full load, 207 of the slowest 220 questions were in the storm at the kill. Of their 742 ms, 375 were in a node's queue. They did not wait for the dead node, and only 6% were asked twice.
In those three seconds each survivor had one idle core. Question threads ran on 7.4 cores in all and waited for 14, and the compilers ran on 5.9. A round to a peer took 36 ms in place of 11, since the threads that serve it waited for cores too.

| Change | Before |
|---|---|
| Questions may have every core. While none is idle, they give up half for each 250 ms by which changes are late | They were cut to half from 20 ms, which every storm reaches, and rationed once marks were late |
| A question lends its core while it waits for another's fetch, for other copies or for a sweep | It did only in a round |
| The threads that serve HTTP and cheap questions' reads are 5 less nice | They waited for a core three to four times as long as they ran. Now it is one to three times |
| The optimizing compiler is 10 nicer during a burst, for a fifth of the time at most | It took 1.5 cores of each node in a storm that runs new code |
| Sending a read takes no lock | The sender held two while it woke the link's thread: 16% of lock waits on full cores, and 1% on five machines |

The two changes of niceness need the privilege that recording's precedence does.

Each row is one run on five machines, and the last two had the same machines. **Stolen cores decide more than the code does, so this shows a direction and no more.** The changes were not run apart.

| | The storm at the kill: questions over 150 ms; slowest | Cores stolen | At the pause: over 150 ms | Cores stolen |
|---|---|--:|--:|--:|
| e7ffd55 | 645; 1,334 ms | 1.2 | 314 | 1.2 |
| e7ffd55 | 698; 1,585 ms | 3.9 | 46 | 0.9 |
| With these changes, but the compiler's threads not yet fixed | 120; 567 ms | 0.8 | 637 | 3.3 |

In that last run the returned node had served for 7 s when the pause came. Earlier in it two survivors lost 3 to 4 cores each for 25 s, and 875 answers named lagging devices. Questions took about one core a node then.

### What failed

The first two were tried with five nodes on eight cores and 752 switches, once each.

| Tried | Result |
|---|---|
| The optimizing compiler 10 nicer all the time | On full cores the code stayed cold. Steady p50 went from 53 to 110 ms, and the storms' from 193, 455 and 110 to 764, 1,224 and 155 |
| No speculation (`PerMethodTrapLimit` 0 or 1), on one node each | With 0, deoptimizations in the storm at the kill fell from about 200 to 6. Its compilers took the same 0.32 cores, a storm's question cost the same, and later steady ones 16 ms for 12.5. **Wrong guess:** that the storm's compiling was the deoptimizations' doing |
| A floor of half the cores, with the rationing gone | Three flooded nodes saw six cores and got two and a half. Packets stopped, and acknowledgements took 30 s. Half of the cores means nothing once they are shared or stolen, so the share now goes on halving |
| Putting behind the compiler threads that exist when a burst begins | The compilers took as much of the storm at the kill as before. The JVM adds threads as its queue grows, so nodes now start them all at once |

## What stands in the way

- **A storm's question takes 20 to 35 ms of CPU,** and 350 come in a second. A node of 8 cores has about 3 for them beside recording and the kernel, so three warm nodes are too few. No function has over 2% of that. The search for causes is 39%. The first round is a third, with its peers' part: about 45 switches' counts, and 20 cold selects of the asker's own switches.
- **A node that has just returned is cold,** at 60 to 100 ms a question for 20 s. It has no idle core to practise on while it catches up.
- **Outside storms, 1 to 4% of questions take over 150 ms.** They make five rounds in a row and take 70 ms of CPU. Between these machines a round of one read takes 6 ms, and one in ten 20.
