# An inferred event was confirmed

**Found by** a model reviewing release 0.1.0.

**How it showed.** Flushed addresses were called `link_down`, and a route to a live server a dead next hop. By reading: an unexplained change that was
undone within 2 s left no record, a dead router counts as alive for 4 s, and an unnumbered link that flaps with no adapter connected makes a false
fault.

**Cause.** FRR reports neither carrier nor times, and the adapter holds a change while it waits for an explanation.

**Fix.** A link's failure is `inferred`, needs its session to end too, and is never confirmed. A next hop outside the inventory is unmodelled. A held
change that is undone now leaves a caveat, which is selective if the prefix is a part of a rack's.

**Tests.** `FabricTest`, real cases 06 and 07, and `BeyondTheRulesTest.aChangeThatIsUndoneWhileItWaitsForAnExplanationLeavesACaveat`.

**Cost.** No FRR link failure is confirmed.

## A held change was dated up to 2 s late

It is now dated when it was heard. The first attempt stopped at two obstacles. The difference that it cites is found later, so the change is recorded twice: without an origin when it was
heard, and with one when that is known, as for a line that is committed late. And a device's records are in order of time, so `HeldChanges` keeps back whatever else the router gets meanwhile.
That delays no answer, since the router's marks were waiting already. Test: `BeyondTheRulesTest.aChangeThatNothingExplainsIsDatedWhenItWasHeard`. 

`RealFrrTest` then failed. FRR applies a policy a second late, so its withdrawal is held too, and a live window could now end between the withdrawal and its explanation. The answer named `next_hop_kept`, as if nothing more would come.
That stretch is now recorded as `unsettled`, which makes such an answer `in_flight`. Cost: up to four records for a held change, and a stated window that ends in that half second stays incomplete, where it had shown no loss.

## A dead router counted as alive for 4 s

| Option | Outcome |
|---|---|
| Mark 4 s behind the clock | Every router would count as lagging |
| One keep-alive instead of three | Still 2 s, and one lost packet is a gap |
| Ask the kernel when the router last answered (`TCP_INFO`) | Kept. Java hides the descriptor, so `TcpInfo` finds it by the socket's two ends |

Test: `FrrAdapterTest.aRouterThatIsCutOffIsNotVouchedForUntilTcpNotices`, in which the mark had passed the cut by 2.9 s. Cost: a live window on FRR ends up to a second earlier.
An adapter that does not run on Linux is as before.

## An unnumbered link that flapped while no adapter ran

On FRR 8.4.4, two of three short flaps left the kernel's group one member short. After one of them, the first table of a new FPM connection had nothing to tell it from a healthy one. So such a group
is recorded as `unchecked` until zebra sends it again, and a loss by only some of its members is incomplete unless probes are lost. A loss by all of them stays complete.

Tests: `BeyondTheRulesTest.aLossByOneMemberOfAnUnnumberedGroupThatIsOlderThanTheRecordsIsNotVouchedFor`, which was not seen to fail for the bug's reason, and
`BlindSpotsTest.lostProbesShowThatAnUncheckedGroupHasTheMemberThatLoses`. Cost: without probes, a partial loss on an unnumbered fabric that is older than the adapter is incomplete, on any release of FRR.
