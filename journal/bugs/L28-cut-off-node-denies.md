# A node that was behind denied acknowledged records

**Found by** a model testing the core, and a design review.

**How it showed.** A cut-off node gave a complete, empty `tuples` for an incarnation that it had missed. While shards moved, a node that was behind
called an acknowledged record `in_flight`.

**Cause.** A result was returned though its check with the peers had failed, and the time before the first incarnation at hand counted as known. And
`Refresher.follow` kept the id of its survey, so a reply to the earlier survey, which had not named the device, counted as "caught up, and holds
nothing".

**Fix.** Such a result has an `unreachable` hole before its first incarnation. A refresh takes a new id with each map.

**Tests.** `ReturningReplicaTest.anIncarnationThatIsStillToBeCopiedIsNotATimeWithoutTraffic`, and `StaleSurveyTest`.

**Cost.** A refresh that a new map overtakes waits for one more round trip.
