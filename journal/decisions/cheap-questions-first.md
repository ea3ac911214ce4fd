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

Memory is bounded as before, by [what is read and what is built](memory-follows-the-work.md). A resting question gives up both when the heap is tight.
