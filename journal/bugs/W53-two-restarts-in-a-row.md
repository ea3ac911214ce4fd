# W53: two restarts in a row hid a deny

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A switch whose writer never says `restated` died after one record, and restarted again. While it restated, a standing deny gave a complete `no_fault`.

**Cause.** The fix of W05 awaited only the keys that the incarnation just before had held.

**Fix.** `Restarts` follows a run of such restarts from its start, and carries over what each still owed.

**Test.** `UnknownTimeTest.norDoesASecondThatComesBeforeTheFirstHadRestated`.

**Cost.** For such a writer the extra read reaches back to its last `restated`; not measured.
