# W02: a clock 10 ms ahead made answers fail, or invented a fault

**Found by** a model reviewing release 0.1.0.

**How it showed.** `why` and `impact` gave 500 for every window that held a spell whose repair was dated after its effect. Later code answered, but `in_flight` for good.
A monitor's fast clock turned a reroute into `unexplained`, and a switch's return into a fault.

**Cause.** A spell was diagnosed at its last moment. With the repository's clock ahead, the controller had by then acted on an edit that was still to come.
And a member was put back before the `switch_down` was seen to go.

**Fix.** Citations give the order, where clocks do not. If an effect is dated before its cause, the spell is diagnosed before the earliest record of that
chain (`Spell.undisturbed`). A leak that one recovery both began and ended is no loss (`Transients.isAfterRecovery`). The second also covers a link whose
two ends record its return a moment apart, which the random histories found once both ends were looked at (N10). A key that cites a record had
also seen all that set it off, whatever its date (`SeenInputs`), and the failure that began a leak is never later than it.
That uncovered a wrong answer behind an incomplete one: undoing a failure left a `port_down` that was dated before it. `CitationReplay` now looks 3 s further back.
With clocks up to 20 ms apart, 40 random histories went from 58 incomplete answers of 238 to none, and none is wrong.

**Test.** `ReroutingTest.aRepositorysFastClockChangesNoCause`, `aFailureIsUndoneWithThePortsThatWereDatedBeforeIt` and `aMonitorsFastClockDoesNotSendPacketsToASwitchThatIsStillDown`.

**Cost.** A replay by another timing follows more triggers; not measured.

Dating the repair earlier in `RepairUnderWay` and looking further back in `ReplayBasis` were tried first, and changed nothing.
