# W137: a new service's drops were put down to an older, harmless edit

**Found by** a model testing the answers.

**How it showed.** An unused port was shut. 80 s later a service began on a port that the default deny had always shut. The answer confirmed the harmless line. An idle quarantine took the blame in the same way.

**Cause.** Any later rise of a switch's drops was taken for the newest deny's.

**Fix.** A rise must come with the first packets after the change. Otherwise the answer is incomplete, unless the switch recorded a denied packet with the spell's headers. Packets only ever remove that doubt, so no complete answer changes when they expire.

**Tests.** `SharedDropsTest.dropsThatBeginLongAfterADenyAreItsOnlyIfAPacketShowsIt` and `anIdleQuarantineIsNotBlamedForAShutPortThatComesIntoUse`, seen to fail without the fix.

**Cost.** Where no packets are recorded, a deny whose clients come late is only a likely cause, if its switch shuts other ports too. `AllowListTest.aRemovedPermitIsNamedThoughItsClientsSoonGiveUp` had demanded a complete answer from counts that this bug's history also gives. It now records the clients' packets.
