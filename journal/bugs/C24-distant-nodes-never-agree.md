# C24: healthy nodes that were some way apart never agreed

**Found by** models testing the core and the clients.

**How it showed.** At 60 ms between nodes a file could never be recorded again. At 30 ms a standby could not take over from a busy writer.

**Cause.** A replica passes over a proposal that is 50 ms old and long confirmed, so as to catch up, and distance made all of them old. A claim was dated as it was sent, and the writer's marks had passed that time when it arrived.

**Fix.** A replica passes over a batch once, and compares it when it comes again. A claim that is refused for its time is dated ahead, by more each time and at most a second, and its device begins when the clock gets there.

**Test.** `RefusalTest#aResendIsAcknowledgedByReplicasThatAreAllFarFromItsCoordinator` and `SuccessionTest#aDistantStandbyTakesOverFromABusyWriter`.

**Cost.** A distant resend takes two rounds. A contested opening waits up to a second longer.
