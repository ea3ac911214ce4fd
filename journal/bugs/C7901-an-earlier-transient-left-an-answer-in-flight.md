# C7901: an earlier transient left an answer `in_flight` for good

**Found by** `lab frr --seed 16`, which gave up in eight runs of nine. 0.2.0 does not have it.

**How it showed.** Two links failed 24 to 64 ms apart. The answer named both, and stayed incomplete: "leaf-1: a record or an update has not arrived yet".

**Cause.** For the [law of late data](../decisions/laws-of-why.md), an answer began to wait for whatever is on its way to judge an earlier leak, or the way back. It took every `in_flight` for that.
But the replay that judges a transient is of a past moment, here 15 ms after the second failure, and what was in flight then always will have been.

**Fix.** An `in_flight` is no longer waited for there once its device has been heard through the whole window.

**Wrong guesses.** The changes to the search for causes, each swapped out in turn while the saved evidence was diagnosed again. A stack trace at the making of that `Missing` then led to `Transients.wasRerouted`. A first fix waited only for what some earlier end would avoid. That had it the wrong way round: it did not mend this, and stopped waiting for cited records.

**Tests.** `MissingEvidenceTest` holds only the rule. The whole case is the lab's seed 16, which CI runs, and which shows it only at some timings.
