# Packets give way to queues, and not to delay

**Problem.** At half the on-call load, 40% of the packets were shed ([the run](../runs/oncall-0b8f9ed.md)). On five machines of their own the recorders shed packets with three of eight cores idle.
An agent halved its window of packets for each 20 ms by which changes were delayed beyond 120 ms, at once, and regained a quarter in a round trip. One pause of a collector took it from 4 MiB to 16 KiB.
[Five variations of that rule](overload.md#shedding-for-a-delay-that-packets-did-not-cause) had each traded shed packets for late changes, since one number cannot tell a queue from a pause.

## Options

| Option | Verdict |
|---|---|
| The least delay of the last second, as in CoDel | Not built alone. It ignores pauses, but a slow disk or busy cores still close the window, though sending less would not help |
| A window of the delivery rate times a fixed time | Not built. It shrinks to nothing once a round takes longer than that time |
| Strict precedence for changes on the replication thread | Not built. Batches shrink until they fill any thread, so packets would starve where they need a tenth of it |
| **Each lane tries whether the queue is its own, and packets get a quarter of a busy thread** | Chosen |

If all of a lane's replies have been slow for a second, it lets its frames drain and sends one block. If that is answered much sooner, the queue was its own, and it cuts the window in proportion.
Otherwise the slow reply is the new normal. This is BBR's probe of the round trip, made only when there is cause. The lanes no longer read the delay of changes, so the agent's `Delay`, its echoes and its rests are gone.

## Results

In virtual time, so each figure is exact.

| Setting | Before | After |
|---|---|---|
| Rounds take 300 ms, however little is sent (`LongerWayTest`) | Gives way; a test demanded it | Nothing is held back, at 900 ms too |
| Twice the packets that fit (`OverloadTest`): changes' p99 | 0.64 s, the median of six seeds | 0.42 s |
| The same on machines four times as slow | Under 1 s | 0.42 s |
| A death beside a slow node ([K36](../bugs/K36-overload-test-was-eased.md)) | 1.26 s | 1.23 s: still open |

| Step, on the slower machines | Changes' p99 |
|---|--:|
| The probe and the quarter, with frames of a quarter of the window | 1.02 s |
| The window grows more slowly near the limit; draining also waits for frames that were sent again elsewhere | 1.09 s |
| Frames of an eighth of the window while packets are held back | 0.42 s |

**A wrong guess:** that the length of the queue set the changes' wait. With precedence it is the size of one frame, which a round meets at each of its four turns on a thread.
The smaller frames cost 12% of the packets that got through there.

## The first live run

At half load on 32 full cores, cc85c469 saved all 20 million packets a second until a node returned, where 075b8ad1 had saved 9 million. It still shed 5% in all. While one node was paused and another was behind,
a fifth of the shards lacked a quorum for packets, and yet only 1 million a second got through. Two rules were wrong:

| Rule | Why it was wrong | Now |
|---|---|---|
| A refused batch shrinks the window, if any reply was slow in the last 3 s | On a busy machine one always was, so the refusals of some shards closed the window for all | Only while the lane drains or probes, or has just found a queue |
| Shed while the backlog is larger than when the spell began | That also holds all through the recovery from an outage | Only while less was saved than written over the last 5 s, and a probe has found a queue |

With these, one run of 0f76e6ac dropped no packet, through the kill, the return and the pause, on cores that were so full that the simulator fell 45 s behind. It offered 16.7 of the 20 million a second.
Other work went into that commit too. Changes of some shards still waited 12 s during the pause, since the node that had returned took 99 s to catch up.

## Costs

- Agents that share a thin line each take the others' queue for the way. So did the echoes.
- In true overload the third replica may fall behind on packets, and copies them later. Agents no longer slow down for it.
- `roundsThatStaySlowAreStillOverload` asserted the rule that was given up. Its opposite replaces it, and the thin line's test now also demands that packets are held back and shed.
  A second model read both, and judged them as strict about what is still promised, with one exception: the old test brought its overload after the agent had learned a longer way. No test now puts a real queue after one.
