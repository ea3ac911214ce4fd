# L49: a new line of a freed incarnation was acknowledged and thrown away

**Found by** a model testing the fixes to retention.

**How it showed.** The rest of an old log was loaded after its incarnation had been freed. The reply was 200, and the config line in it read as `expired` at once.

**Cause.** The fix of [L43](L43-freed-ids-take-other-content.md) listed numbers and no lengths, so it took every such line for one that was sent again.

**Fix.** The list has each incarnation's length, and a record beyond it is refused.

**Tests.** `BulkAfterSweepsTest.onlyALineThatTheFreedIncarnationHadIsTakenForOneSentAgain`. `SweptCopiesTest` had expected such a record to be acknowledged, which was this bug.

**Cost.** The list holds 64 incarnations, where it held 64 runs, and makes each stub longer. Lines of older ones are refused even if they are sent again, and so are those of incarnations that were listed without lengths.
