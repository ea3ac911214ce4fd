# W904: `no_fault` while a restarted JSON writer is still restating

Found by a model testing late spools. A deny came in the writer's gap, and was restated 6 s after its restart.

**Cause.** For writers that never say `restated`, a restart is over once the old keys are back. Nothing awaited a new key.

**Fix.** After unrecorded time, that applies only once the writer's marks are a minute past the restart. Waiting for `restated` for ever would be exact, but would
leave the documented writers that never say it incomplete for good.

**Test.** `UnheardSwitchesTest.aWriterThatHasJustComeBackMayHaveMoreToRestate`.

**Cost.** Those writers' switches are missing for that minute. One that takes longer to restate, sends marks meanwhile and states no gap cannot be told from them.

**Not covered.** That holds even for a writer whose earlier life said `restated`, which would tell it apart. `UnheardSwitchesTest.soMayOneThatTakesOverAMinute` is expected to fail.
