# W69: `explain --at` denied a key for a time before the device was recorded

**Found by** a model testing the operator's tools.

**How it showed.** "The device had never held that key by then", with exit 0, an hour before its first record.

**Cause.** It took the time before the first record for empty. `tuples` had a test of its own for that.

**Fix.** Both use `Coverage.unseenDuring`, so the answer is incomplete (`unrecorded`).

**Test.** `ExplainTest.whatADeviceHeldBeforeItsFirstRecordIsNotKnown`.

**Cost.** None.
