# K12: an agent that is suspended with all its recorders can misdate a change

**Found by** a model reading the manual's caveats.

**How it showed.** The machine of a cluster of one stands still with its clocks. A change just after it wakes is dated before the suspension, with no gap.

**Cause.** A suspension shows only as another machine's uptime, and there is none. To both programs, the later correction is a step of the wall clock.

**Fix.** None. A gap at every forward step would have to reach back to a suspension that no clock dates, and `noFaultOfTheRecordersMakesAGap` forbids it. Both tests show the programs the same clock readings, so no rule can pass both.

Linux's boot-time clock would show a laptop's sleep, but not a paused virtual machine. It was not tried: if the sleep is added to it only after a node has stepped to its peers' time, that node would step twice, and cluster time never goes back.

**Test.** `SuspendedAgentTest.likewiseWhenEveryRecorderIs` is expected to fail.

**Cost.** None.
