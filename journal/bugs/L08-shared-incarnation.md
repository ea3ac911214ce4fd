# L08: two processes with one `startAt` shared an incarnation

**Found by** a model reviewing release 0.1.0.

**How it showed.** Both got incarnation 1, so the second wrote no restart gap, and vouched for the time between them. A spool did not name its cluster, and another cluster took its records.

**Cause.** A claim was known only by when it began, so the second looked like a resend of the first.

**Fix.** A claim carries a random token. A replica refuses one for a stream that it saw claimed with another token, or, if it has seen none since it started, that has any record or mark. Such a claim needs two votes even if it is confirmed.
The spool's lock file names its cluster, and `connect` refuses another's leftovers.

**Test.** `SuccessionTest#aLaterProcessWithTheSameStartDoesNotShareAnIncarnation`, `#norDoTwoThatClaimAtOnce` and `SpoolOwnerTest`.

**Cost.** A new field, `Batch.claim_token`, which 0.1.0 ignores. Nothing stored changes.

## When the token has been forgotten

A first process that had recorded nothing, while the replicas restarted or one copied the claim, still shared its incarnation.

**Fix.** A replica that holds a firm claim and does not know its token casts no vote for it. If the two others know the token, they acknowledge the resend. Otherwise the claim is refused as taken, and the agent asks for the next number. Each won claim is firm on two replicas, so no second one gets two votes.

Storing the token was the other way. It would have had to travel in every copy and backup, and a stream with a note leaves the quick path.

**Tests.** `SuccessionTest#norIfTheFirstHasRecordedNothing*`, which failed before, and `#aClaimThatIsSentAgain*`.

**Cost.** A new field, `Objection.last_resort`. An agent whose reply is lost while a replica restarts may skip a number.
