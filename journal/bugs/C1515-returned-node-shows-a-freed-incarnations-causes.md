# C1515: a node that missed a sweep showed the records of a freed incarnation

**Found by** a model testing the fix of [K4](K4-away-node-shows-an-expired-cause.md).

**How it showed.** Two nodes said that a cause had expired. The third, back from an absence, showed it, and later sweeps spared that only copy.

**Cause.** It took on the stubs that its peers listed, and they listed none for a stream that they had freed.

**Fix.** A node remembers which records of a freed stream were stubs, and goes on listing them. The call is unchanged.

**Not taken.** Listing every id of the stream: that would take its gaps too, as [L69](L69-away-replica-keeps-a-freed-incarnation.md) explains.

**Test.** `ReturnAfterFreeingTest.itGivesUpItsCopyAndItsFailedWrite`.

**Cost.** One more scan of a stream's stubs before it is freed, and a small bitmap on the heap for each, of a bounded number. Not timed.

**What is left.** [L1475](L1475-restarted-peer-copies-a-freed-incarnation-back.md).
