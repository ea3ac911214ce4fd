# L45: a freed incarnation's gap records vanished in silence

**Found by** a model checking the promises.

**How it showed.** A monitor had recorded only gaps. Once its middle incarnation was old, `export` left it out and was whole, and `explain` said `lost`.

**Cause.** Gaps count as nothing when a stream is [freed](C05-streams-are-never-freed.md), and a stream with no floor needed no other stream's floor to say that it had expired.

**Fix.** Only a stream that never had an entry goes without one.

**Tests.** `RecoveryTest.anIncarnationOfGapsStaysUnlessAFloorSaysThatItExpired`, not run without the fix.

**Cost.** A device of which nothing is ever swept keeps a stream for each restart.
