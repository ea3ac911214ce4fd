# L54: after a sweep, a later export could not be recorded where an earlier one was

**Found by** a model testing the operator's tools.

**How it showed.** `record` said "other content" at the first `expired` line, and the new records never arrived.

**Cause.** An `expired` line becomes gap records, and the voters compare bytes.

**Fix.** At such a refusal the loader reads what is recorded (`Overlap`). A record and a stand-in that is dated no earlier count as one, whichever came first, and so do two stand-ins. Those lines are acknowledged, and the rest is sent again. The copy keeps what it had.
A looser comparison by the voters would have let a replica that is behind store the stand-in, and would not work beside nodes of 0.1.0.

By itself that would bring [L52](L52-export-during-a-sweep.md) back: the copy holds an entry, and gets a stand-in for its forgotten removal. So an `expired` line now says what its source forgot. One that covers such an entry, while it is live in the copy, is still refused,
with that reason. Nothing says whether or when the entry was removed.

**Tests.** `LoneNodeTest.anExportIsRecordedOnTopOfOneThatHadExpiredMoreOrLess` and `BulkAfterSweepsTest.anExportSaysWhatItsSourceForgot`, not run without the fix.

**Cost.** A read after each refusal of a record. `expired` lines may have the field `forgot`.
