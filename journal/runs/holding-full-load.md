# Bringing the slowest 1% under 100 ms

## The problem

At 89c36e4 Tallgrass's p99 was 382 ms, on 14 cores. Of 14,599 questions 146 may be slow, and of those asked while a recorder is down, about 60.
Listing the slow ones by the second showed three clumps and next to nothing between them: the first second of questions, the first second
of the storm, and each catch-up. So the median hardly mattered. Every clump was a moment when the machine had more work than cores.

## The runs

Each row is one run of `tallgrass.yaml` on an otherwise idle 32-core AMD EPYC virtual machine. Most change several things, so they
show the way taken and not what each step was worth.

| What had changed | Wait p99 | One down | Acknowledgement p99 | Cores | Over 100 ms: first 2 s, storm, the rest |
|---|--:|--:|--:|--:|---|
| Nothing (89c36e4) | 382 ms | 573 | 273 | 14.0 | |
| [Cheaper questions](../decisions/cheaper-questions.md#a-second-pass) and [fewer messages](../decisions/catching-up.md), with a profiler attached at times | 166 | 159 | 172 | 12.0 | 40, 136, 304 |
| The same build, with no profiler | 162 | 173 | 156 | 11.9 | 67, 196, 128 |
| Catching up is paced by the load; selects under way are shared; connections stay open; the collectors' settings; two optimising compiler threads for a node | 121 | 125 | 100 | 11.0 | 35, 115, 129 |
| One such thread, with less inlining; practice questions about past windows and denials | 80 | 86 | 94 | 10.5 | 30, 37, 14 |

[docs/performance.md](../../docs/performance.md) has the runs that followed, with nothing changed between them. Two of the three missed, at 130 and 164 ms, so the last row was a lucky one.
The storm's first half second still decides. I would next have a node that finds a new cause tell the others, so that they meet it before the storm does.

## What the clumps were

| Clump | Cause | Change |
|---|---|---|
| The storm's first second, though its second had as many questions | New branches throw compiled code away, and every node recompiles at once. A JVM that sees 32 cores starts eight threads for that | A run's nodes get the compiler threads of a machine with their `cores_each`. All nodes inline less, which about halves the work |
| The same | A dozen questions reached a node before the first had filled its cache, and each fetched the same 176 tables | They wait for the first, for up to 60 ms |
| The same | The askers' connections had been closed as idle, so the burst began with handshakes | Nodes keep them for 5 minutes |
| The first second of all | Practice questions had only asked about the present, and only about lost routes | They now vary both. It is still the largest clump but one |
| Catching up | Copying at full speed, and old entries proposed again | See [catching up](../decisions/catching-up.md) |
| Acknowledgements throughout | The simulator paused for 80 ms every 5 s, copying the same survivors again | They are promoted after two collections. Pauses are 40 ms, and it uses half a core more |
| Cores throughout | G1 marked each node's heap without pause: 33 cycles in a run | It starts at 55% full: 9 cycles |

## What belongs to the test and not to the product

The asking process now opens the scenario's 50 connections, not 20, and fetches the map over them until the first question. The simulator no longer polls a
returning node's whole `status` four times a second. Its own pauses are shorter, and its nodes have fewer compiler threads, as they would on machines of their size.
Part of the gain is from these, and the runs cannot say how much.

## Wrong guesses

- I put the first run's slow seconds down to the profiler, since it had been attached in just those. The run without it was no better.
- Compiling with no guesses about branches, so that nothing is thrown away, made questions 30% slower for good, and a burst of new ones slower too.
- Twelve cores of a busy machine could not show any of this. Whatever was changed, the storm overloaded them.

## What is at risk

With marking begun later, a node has less room for a burst of garbage. The half-hour run, made before that change, already had full collections of up to
half a second once sweeps began. It has not been repeated.

One run of the variant ended in its first state, when the virtual machine was suspended and its wall clock stepped by 16 s. The simulator stamps the first state
from the wall clock, and the cluster, which follows a step only after 5 s, refused those records as ahead of time. Live agents use the monotonic clock.
