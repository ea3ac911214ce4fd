# Reading one pair's counts

## The problem

A block holds one second of all of a ToR's pairs, so the default window of 15 minutes decoded 900 blocks to get 900
rows. In `CountsBenchmark` that took 9.2 ms of CPU, and a question reads two ToRs.

## Options

**Roll-up** into minutes and hours would also make 30 days affordable, and was not built. Diagnosis uses only intervals
that lie wholly inside the window, so a silent loss within a rolled-up hour would come back as a complete `no_fault`.
Replicas also cut their blocks at different places, and would have to roll up alike to give the same answer.
Keeping only the series of old counts would change no answer and take about a quarter of the space. It was not built either: replicas copy and check the agents' own blocks, so
a refilled node would lose those days.

**A cache** was not tried: with thousands of ToRs, most questions are the first about theirs.

**A series** regroups the same rows by pair, for eight extents at a time. It cannot change an answer, and a read can do
without it.

| For a ToR | Before | With series |
|---|---|---|
| A pair's 15 minutes, median | 9,219 µs | 778 µs |
| The same, p99 | 9,715 µs | 1,315 µs |
| Sealing a second | 5.5 µs | 27.9 µs |
| Disk for a second | 1,037 B | 1,371 B |

Both were run at the same time on a busy machine. For three copies of 5,375 ToRs the sealing adds up to 0.36 cores. The
wait of a question counts for more than the cost of recording, so it stays.
