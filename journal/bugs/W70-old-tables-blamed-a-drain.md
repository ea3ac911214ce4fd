# A silent switch's old tables made a healthy pair blame a drain

**Found by** the simulator's scorer, once [T07](T07-lenient-scorers.md) had made it strict: `TestBedTest` failed in one run of two.

**How it showed.** A rack's switch could not report, and a core switch was drained. The answer about that rack was incomplete, as it should be, but its verdict was
`cause`, and it named the drain. At times it also named a removed line of another app, and that app as `unrecorded`.

**Cause.** The trace used the switch's last tables beside its neighbours' new ones. Together they lost packets, and the search explained that loss.

**Fix.** If the loss began after a switch's records end, `StaleTables` gives that switch what the rules give it now. If no packets are lost then, no cause is named and
the verdict is `unknown`. A loss that remains keeps its best guess.

**Tests.** `VirtualRunTest.aDrainIsNotBlamedForTheOldTablesOfASwitchThatCannotReport`, seen to fail first.

**Cost.** A switch that has really missed an update while it cannot report gets no guess. The answer still shows the loss that the old tables predict. Apps
that declare no rules still get the guess, as nothing says what they would have sent.
