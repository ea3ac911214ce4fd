# W756: an anti-spoofing deny made a working pair `never_worked`

**Found by** a model testing answers and lists.

**How it showed.** Every packet arrived, and the answer blamed a standing deny of a source that sent nothing.

**Cause.** A deny of every service was always taken to be meant for somebody.

**Fix.** A block of some of the question's addresses that were never reachable is routine, and unused if the counts say so. Asked about those addresses, it is named. See [the decision](../decisions/harmless-loss.md).

**Test.** `HarmlessLossTest.anIdleHostThatWasAlwaysBlockedIsNoFaultOfAPairThatWorks` and `itIsOneIfItsPacketsAreDropped`.

**Cost.** `HeadersInUseTest.aQuarantineAboveADenyOfPartOfARackMakesNoAllowList` asserted the old rule for denies as old as the records. Its denies now come at second 2, where they are still no allow-list.
