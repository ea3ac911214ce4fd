# L08: two processes with one `startAt` shared an incarnation

**Found by** a model reviewing release 0.1.0.

**How it showed.** Both got incarnation 1, so the second wrote no restart gap, and vouched for the time between them. A spool did not name its cluster, and another cluster took its records.

**Cause.** A claim was known only by when it began, so the second looked like a resend of the first.

**Fix.** A claim carries a random token. A replica refuses one for a stream that it saw claimed with another token, or, if it has seen none since it started, that has any record or mark. Such a claim needs two votes even if it is confirmed.
The spool's lock file names its cluster, and `connect` refuses another's leftovers.

**Test.** `SuccessionTest#aLaterProcessWithTheSameStartDoesNotShareAnIncarnation`, `#norDoTwoThatClaimAtOnce` and `SpoolOwnerTest`.

**Cost.** A new field, `Batch.claim_token`, which 0.1.0 ignores. Nothing stored changes.

The token is not stored, since a stream's first record or mark tells the writers apart from then on. What that leaves is a first process that has recorded nothing and never moved its clock while two replicas restart.
It has vouched for nothing then, and if both go on, they are clones, of which the recorders keep one.
