# An inferred event was confirmed

**Found by** a model reviewing release 0.1.0.

**How it showed.** Flushed addresses were called `link_down`, and a route to a live server a dead next hop. By reading: an unexplained change that was
undone within 2 s left no record, a dead router counts as alive for 4 s, and an unnumbered link that flaps with no adapter connected makes a false
fault.

**Cause.** FRR reports neither carrier nor times, and the adapter holds a change while it waits for an explanation.

**Fix.** A link's failure is `inferred`, needs its session to end too, and is never confirmed. A next hop outside the inventory is unmodelled. A held
change that is undone now leaves a caveat, which is selective if the prefix is a part of a rack's.

**Tests.** `FabricTest`, real cases 06 and 07, and `BeyondTheRulesTest.aChangeThatIsUndoneWhileItWaitsForAnExplanationLeavesACaveat`.
`aChangeThatNothingExplainsIsDatedWhenItWasHeard` is expected to fail.

**Cost.** No FRR link failure is confirmed.

**Still open.** A held change is dated when it is written, up to 2 s late. Dating it back would put it before the difference that it cites, and that
before the model's own records, which are not held. The dead router and the unnumbered flap were not tried: both look exactly like a healthy, quiet
router.
