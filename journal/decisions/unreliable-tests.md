# Tests that failed now and then

## A router that seemed never to be recorded

The real FRR tests sometimes gave up after a minute, with `leaf-1` as `unrecorded`. It happened in three of six runs of CI.

| Guess | Trial | Outcome |
|---|---|---|
| zebra's FPM connection is never made, or is dropped | 37 starts of the lab, watching the adapter's log | Every router was followed every time |
| The adapter fails when BGP converges before any table arrives | 16 of those, with the routers started at once | No failure |
| The answer is stale | Ask every 100 ms from before the adapter starts | About half of the starts hung in one question |

The message misled: the wait polled on another thread, and reported the last answer that it had, not the question that never came back.
It now polls on its own thread.

A router's first table takes about 17 ms to record, and longer to be marked complete. A question about that moment sees no route. The
rules say that the route is due, so no undo brings it, and the search went through sets of 28 or more sessions, addresses and permits. Each
extension cost about 300,000 steps of the 20 million allowed.

| Option | Outcome |
|---|---|
| Have the adapter stamp a first table at one time | Not built. A router that is behind, or any late entry, gives the same search |
| Lower the limit on steps | Not built. It would also cut short the searches on large fabrics that succeed |
| Skip original plumbing only where an entry is known to be late | 0.1 s, but 10 s where the router was also behind, since lateness cannot be judged there |
| Skip it there too, if the first candidates include any | At most 1 s at 328 moments of two recorded starts. But on one core, 5 of 6 real starts still hung: with sessions not yet up, the plumbing appears only after a first undo, and the router had no record at all |
| Skip it at any depth, and also in a switch's first 5 s | Chosen. None of 8 starts hung on three busy cores. The slowest question of each, in a JVM that had just started, took 5 to 14 s |

The price is that such an answer does not name a plumbing line from before the recording. Unless other changes explain the loss, it is `in_flight`.

## Ports

Local nodes took a random free port below the ephemeral range. A node that is stopped, or still starting, leaves its port free, and CI
makes hundreds of clusters. One restarted node found its port in use. Its rival was not identified, but nothing else uses that range. Ports are now taken
in turn, by a number in a locked file. A UDP socket as a claim would need no file, but would end with the `cluster up` that holds it.

## Handshakes

Java's connect timeout includes TLS, and a new JVM on a busy machine can need over 2 s for its first. A longer timeout would delay every
move away from a frozen node, so the client instead tries that node again, after the others, for 15 s.

## The length of CI

Maven tests a module only after those that it uses, so 668 s went mostly to waiting for one slow test after another. Three builds were tried, and [given up](one-test-command.md).
They cannot share folders, since one that finds a dependency changed compiles again under the others' running tests.
