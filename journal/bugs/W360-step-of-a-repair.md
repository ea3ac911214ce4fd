# W360: a step of a repair hid the outage that it ended

**How it showed.** One commit removed a permit and the deny beneath it, and they reached the switch in that order, 15 ms apart. The complete answer was about those 15 ms, and named the permit's removal.
The outage of four minutes was only in `context.earlier`. [The promise check](../runs/promise-check-c9618d06.md) found it. No release had it.

**Why.** A new rule sets apart the outages whose change would have taken newer ones' packets too, but for a permit that has gone. It did not ask when the permit went.

**Fix.** An outage that began after its own repair was made sets nothing apart by that rule.

**Tests.** `OutagesTest.aRepairThatRemovesAPermitBeforeItsDenyIsNotWhatTheAnswerIsAbout`, seen to fail without the fix.
