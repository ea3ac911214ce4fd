# C987: after a snapshot, a writer's next record was refused as a hole

**Found by** a model testing the fix of L30.

**How it showed.** Record 2 was on the absent node alone. Record 3 was called bad, with advice to use seq 2.

**Cause.** A node that could not vouch for a stream's end still reported a hole there.

**Fix.** It puts the batch off.

**Test.** `OldDiskTest.theRecordAfterOneThatIsAway*`, which was not run without the fix.

**Cost.** In that state a real hole is only put off too.
