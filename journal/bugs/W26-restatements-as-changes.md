# `changes` listed restatements, and their impact was empty

**Found by** a model reviewing release 0.1.0.

**How it showed.** After a restart every line and deploy was listed as a change. `impact` of such an id, or of a moved line's present number, was a
complete 0.

**Cause.** Any record with a source was a change, and a cause matched only by the one id and number that `why` prints.

**Fix.** `Restatements` says which records are one change, from the versions that replay itself reads. `changes` leaves out those that say nothing
new, but not a deploy that keeps its version and brings other rules. `impact` knows a change by any of its ids and numbers.

**Tests.** `ChangeSearchTest.whatIsOnlyRecordedAgainIsNoChange`, `LossSearchTest.aLineThatMovedKeepsItsImpactUnderItsNewNumberAndId`.

**Cost.** One read by key for each listed change, or one of the relation for over 1,024. A restatement counts as ten records towards a request's
limit.
