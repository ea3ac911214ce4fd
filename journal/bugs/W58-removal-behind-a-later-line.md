# A removal behind a later line with its key was `unexplained`

**Found by** a model's checker of random rule programs (seed 5008, `dd+rename+bykey`).

**How it showed.** A rack's announcement was removed, and later written again under the same name for another prefix. The outage went on, and
the answer was a complete `unexplained`, as in 0.1.0. Deploys and citations by key had no part in it.

**Cause.** A premise with a value was a candidate only if the version just before it had another value. Here that was the removal, which in
turn is found only once the later line is undone.

**Fix.** It is a candidate if any earlier version of its key had another value.

**Tests.** `CauseSearchTest.aRemovalIsFoundBehindALaterLineWithItsKey`, seen to fail first.

**Cost.** One more replay for each such line that a rule reads. Not measured.

`BatchedReads.versions` was suspected of [W34's mistake](W34-blame-follows-another-record.md), and does not have it: it reads through a
`Query` for one key, which matches whole keys only.
