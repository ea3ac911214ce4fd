# L41: keys of over 64 fields, which 0.1.0 took, were refused

**Found by** a model reviewing the fix of [C08](C08-parsed-before-refused.md).

**How it showed.** `record` refused an export of 0.1.0 at its first such record. The recorders would have refused the same in a spool, or from an agent of 0.1.0.

**Cause.** Each key field of a stream's newest records is indexed on the heap, and C08 bounded that by refusing wide keys.

**Fix.** The bound is in the index. A key of over 64 fields gets one posting, which every select of its relation matches, and the filter is applied to the record. The refusal is gone. Wide keys that 0.1.0 stored no longer take the heap either.

**Tests.** `LoneNodeTest.aKeyOfHundredsOfFieldsIsRecordedAndFoundByAnyOfThem`. `AcceptanceTest` no longer expects the refusal.

**Cost.** One more search of each run's header in a select; not measured. A select opens every live wide record of its relation.
