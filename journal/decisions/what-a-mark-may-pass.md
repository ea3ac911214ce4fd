# What a mark of counts may pass

**Problem.** A second without counts had no packets. Marks followed the clock, so every time in which a program could not report became a complete answer about a loss that never was.
Testers found six such times: a device that never counts (W6453), the wait to open it (W6726), a wait for room (W6452, W6730), a pause (W6728) and the wait in `close` (W6731).

**Rule.** A writer has one watermark. It starts at the first count, or when the program says that it counts. It stands still from the start of any wait inside the library until a second after its end, and stops at the call of `close`.

| Question | Option | Result |
|---|---|---|
| The time before counting | Begin the counts stream later | Not built. The protocol gives an incarnation one beginning |
| | **A gap** | Chosen. It needs no new format |
| Whose counts a wait holds | That device's | Not built. One thread serves many devices, and may hold packets of any |
| | **All of the writer's** | Chosen. Waits under 150 ms are ignored, so an ordinary `flush` costs nothing |
| Streams that 0.2.0 marked, and that now end | Wait for them | They lag for good (W7056) |
| | Excuse a source in `PairCounts` | Built first. Destinations and all the lists still waited |
| | Change the coverage in the recorder | Not built. Its checks between replicas take a stream without lives for one that may be missing |
| | **One view of the history, under every reader** | Chosen. It notes the state that passes through it. Without that, two pinned questions each cost one more round |

**Wrong guess.** That an agent which marks nothing makes no counts stream. After lost records it recorded the beginning of all three streams, and the example controller then lagged for good.

**Cost.** A switch that counts and is idle must call `countFrom`. Nodes must be upgraded before agents.
