# Telling a longer way from overload

**Problem.** [L661](../bugs/L661-longer-way-taken-for-overload.md): 300 ms more of round trip shed 61% of packets, for as long as the agent ran.

| Option | Verdict |
|---|---|
| The least round of the last few seconds | Not run. Lasting overload becomes the baseline |
| That, renewed only while this agent has little in flight | Not run. Among many agents each always has little, and [all discount each other's](overload.md#shedding-for-a-delay-that-packets-did-not-cause) |
| Only the delay that the nodes report | Not run. They had the same flaw, and a thin line that is full of packets would not show |
| **Rounds and echoes must both have been slower for 3 s** | 0 of 15.2 million packets shed |

An echo waits for no work: an empty frame, a ping, or a repair's smallest piece. A queue on a thin line delays echoes too, so packets pause while the baseline is about to rise.
If the queue was theirs, the next echo is quick. A node tells its agents how far its own baseline has risen.

## Wrong steps

- At first packets paused whenever any node's echoes were slow. One slow node then stopped them all, and 2 MiB reached it at once afterwards. In `OverloadTest.likewiseWheneverTheDeathComes`, 3 of 16
  deaths left changes waiting 3.0 to 3.2 s, against about 1 s. They now pause only while changes are delayed, and resume with a small window.
- A node's baseline for its own rounds stayed at 9 µs. Under a proviso it writes last, and so waits for nobody. Those rounds now have a baseline of their own.

A disk that becomes slower for good still counts as overload.
