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

## What remains

A paused virtual machine's boot-time clock stands still too. `SuspendedAgentTest.likewiseWhenEveryRecorderIsAndNoClockCountsTheSleep` is expected to fail.
It shows the programs the same readings as `noFaultOfTheRecordersMakesAGap`, so no rule can pass both.

The hardware clock may run on in such a pause. It was not tried: it ticks once a second, so a change would be acknowledged before a reading showed anything, and the kernel also sets it after an ordinary step.
An agent that starts in the seconds between the waking and the recorders' step has seen no sleep either.
