# W904: `no_fault` while a restarted JSON writer is still restating

Found by a model testing late spools. A deny came in the writer's gap, and was restated 6 s after its restart.

**Cause.** For writers that never say `restated`, a restart is over once the old keys are back. Nothing awaited a new key.

**Fix.** If an earlier incarnation ended its start with `restated`, `Coverage.of` makes a restart a gap until the writer says so again. For any other writer, the old keys count
only once its marks are a minute past the restart.

**What failed.** The first fix had only the minute, which a slow writer outlasts. Waiting for every writer's `restated` would leave the documented writers that never say it incomplete for good.
A `restated` that closes a stated gap is no sign of the habit, since an agent or a restore may have written it.

**Tests.** `UnheardSwitchesTest.aWriterThatHasJustComeBackMayHaveMoreToRestate` and `soMayOneThatTakesOverAMinute`.

**Cost.** A writer that says `restated` at one start and not at a later one has an open gap until it does. One that has never said it, states no gap, sends marks and is still restating after a minute
writes the very records of one whose switch changed later, so no rule can tell them apart.
