# N39: the time before `adapter kernel` first ran counted as listed

**Found by** a model making new faults on real routers.

**How it showed.** A firewall rule dropped every ping for 8 s. The answer advised to run `adapter kernel`, and once that ran, the same window was a complete `no_fault`.

**Cause, fix and cost.** Those of [N33](N33-time-before-the-first-probe.md), whose change ended both.

**Test.** `BlindSpotsTest.norDoesAListingOfTheKernelSpeakForTimeBeforeItBegan`.
