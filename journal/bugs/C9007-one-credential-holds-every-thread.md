# C9007: one credential's slow questions shut out all others

**Found by** a model that asked a node 20 questions of a minute each, and then a trivial one under another credential. That got status 503 after 10 s.

**Cause.** The place that is kept for a credential with nothing running was one above the limit on cores, but not above the 16 threads. With idle cores a script took all of those.
The limit on cores could also fall below what had already begun, which closed the kept place too.

**Fix.** Questions have a 17th thread, which only such a credential gets, whatever else is running.

**Test.** `AdmissionTest.norBehindOneThatHoldsEveryThread`.
