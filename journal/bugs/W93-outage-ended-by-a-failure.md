# W93: an outage beside a small loss vanished if a failure ended it

**Found by** a model testing the answers.

**How it showed.** A filter on one spine lost half of a pair's packets until the link to it was shut. With one host quarantined as well, the answer had only that host's loss.

**Cause.** `Surges` wanted the spell's share and all loss to fall at one moment. At the failure a transient took the packets, and at the rerouting the spell's share had fallen already.

**Fix.** If a transient is under way when the share falls, the share after it decides.

**Test.** `SpellsTest.soIsOneThatAFailureEndedBesideASmallLoss`. `aTransientThatTakesAnOutagesPacketsFirstNeitherEndsNorBeginsOne` holds the other side, and passed before.

**Cost.** None measured.
