# K12: an agent that is suspended with all its recorders can misdate a change

**Found by** a model reading the manual's caveats.

**How it showed.** The machine of a cluster of one stands still with its clocks. A change just after it wakes is dated before the suspension, with no gap.

**Cause.** A suspension shows only as another machine's uptime, and there is none. To both programs, the later correction is a step of the wall clock.

**Fix.** Linux adds a sleep to the wall clock and to the boot-time clock, and a step only to the wall clock. The agent's `SleepMeter` reads `/proc/uptime` whenever the wall clock has moved against the monotonic one.
If both have leapt, `Suspensions` opens the usual gap, before any reply vouches for a stamp. The gap ends when cluster time has gained the sleep, or what a recorder that was awake says, or after 30 s of replies.
No clock is stepped by the meter, so the double step that was feared cannot happen. The idea is from [a review](../runs/review-of-open-bugs.md).

**Tests.** `SuspendedAgentTest.likewiseWhenItsMachineSleepsWithEveryRecorderOnIt` and the three after it, and `SleepMeterTest`. Without the meter the first is the test that was expected to fail.
A real node and agent were stopped for 10 s under `checks/promises/machine.c`, which took that time off their monotonic clocks. The next change was dated 10 s early, inside a gap of 15 s. A step of the wall clock by 10 s made no gap. No machine was really put to sleep.

**Cost.** A device that changes just after such a sleep has a gap of the sleep and 5 s more, or up to 25 s where the recorders slew. Each poll and reply reads the two clocks three more times. Not timed.

## A paused virtual machine

A paused virtual machine's boot-time clock stands still too. `SuspendedAgentTest.likewiseWhenEveryRecorderIsAndNoClockCountsTheSleep` is expected to fail.
It shows the programs the same readings as `noFaultOfTheRecordersMakesAGap`, so no rule can pass both.

The hardware clock may run on in such a pause. It was not tried: it ticks once a second, so a change would be acknowledged before a reading showed anything, and the kernel also sets it after an ordinary step.
An agent that starts in the seconds between the waking and the recorders' step has seen no sleep either.

## A leap of all wall clocks is a gap

The two histories above cannot be told apart, so both must be treated alike. Only a test said that a step of all wall clocks makes no gap, and no promise did. P112 promises a gap after a suspension. So now both make one.

| Who sees the leap | Result |
|---|---|
| The agent, on its own wall clock | One machine's step would make gaps, though its stamps come from the cluster |
| The agent, as a jump of cluster time | That comes 5 s late, when marks have passed the early changes |
| **The recorders, who say so in each reply** | Kept |

While a node doubts its time it finds no frame punctual, and its replies vouch for no stamp, so no mark passes a change from after the pause. A reply also says how far most wall clocks are ahead, and how often they have been.
If that puts the agent's clock behind, `Suspensions` opens the gap from the last stamp that was vouched for, as after a sleep. The count serves an agent that reached nobody until cluster time had stepped. The lead serves one that starts meanwhile.

**Cost.** After a true step of most wall clocks by over a second, a device that records in the next 5 s has a gap of the step and those 5 s. A step of one node's clock holds marks back for a ping or two.

**Tests.** `likewiseWhenEveryRecorderIsAndNoClockCountsTheSleep` was expected to fail, and passes. `noFaultOfTheRecordersMakesAGap` lost its two forward steps of all clocks, which `aStepOfAllWallClocksMakesOneGap*` now has, and gained three steps of one clock.

## No fix is possible for the rest

Until a wall clock is set right, an agent and recorders that were paused together read the same clocks and hear the same messages as ones that were not. In that second history, P28 requires complete answers, so marks must pass the changes.
A pause of under a second stays so, since wall clocks may differ by that much. `likewiseWhileTheirWallClocksHaveYetToBeSetRight` is expected to fail, and the manual assumes that some clock keeps running.
