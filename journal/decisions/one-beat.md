# All agents send on one beat

**Problem.** With only 10,000 changes and 20 million packets a second, five recorders took 7 cores for recording. Of those, 4.3 went to the replication threads, the readers of changes and the state journal,
which had next to nothing to store. Three agents each sent a frame to each node every 5 ms, and each of those 3,000 rounds a second cost about 1.4 ms: some twenty wake-ups of a thread with cold caches, and their system calls.

## Options

`experiments/recording-tape` at half load, on 16 cores of a busy 32-core machine. One run, switched live, 6 s for each figure; where there are two, they are from two passes. The whole machine slowed between the passes.

| Option | Frames a second | Replication threads | Readers of changes | State journal | Acknowledgements, p50, ms |
|---|--:|--:|--:|--:|--:|
| Every 5 ms, as before | 3,500 | 2.88, 3.03 | 0.78, 0.90 | 0.51, 0.59 | 7, 8 |
| Every 10 ms, each agent by its own clock | 2,200 | 2.69 | 0.61 | 0.54 | 10 |
| **Every 10 ms, at the same moments of cluster time** | 2,200 | 2.45, 2.65 | 0.57, 0.65 | 0.44, 0.50 | 11, 12 |
| And a node holds proposals for 1 ms, votes for 0.5 and syncs for 1 | 2,200 | 2.49, 2.76 | 0.60, 0.67 | 0.46, 0.54 | 12, 13 |
| And it ticks every 10 ms, and syncs at most every 4 | 2,200 | 2.63 | 0.69 | 0.42 | 15 |

The beat saves 0.7 cores in the recorders and 0.15 in the agents, for 4 ms at the median. p99 was 26 and 31 ms with it, and 42 and 56 without. Agents already know cluster time, so it needs no message.
An agent still polls every 5 ms. So a lone change leaves as soon as before, and an acknowledgement is seen as soon.

The trials are `experiments/recording-trials/beat.patch`.

## A slower beat for slow rounds

Where rounds take 60 or 120 ms, a link sends every 20 or 40 ms. That adds at most a third to a wait, and takes up to three quarters of the rounds off recorders that are short of cores.
**Its gain is not measured.** On the tape at full load, rounds were mostly too quick for it to begin: the replication threads took 2.8, 3.3 and 3.0 cores with it, and 3.2, 3.1 and 3.0 without, in turns.

## Wrong guesses

- That holding messages for a moment would fold a beat into one envelope and one sync, and save as much again. It saved nothing. We believe that frames arrive too far apart on a busy machine.
- The first comparison was worthless. The tape was made in steps of 5 ms, and played slowly it came in bursts, which halved the frames anyway. The player now spreads its records.

## Not measured

Thousands of agents, whose frames would now all arrive at once. Their nodes ask for 15 ms between frames, and [read them in bunches](flat-batches.md#many-agents) already.
