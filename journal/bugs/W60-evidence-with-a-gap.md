# W60: saved evidence could not be read if a device had restarted

**Found by** a model checking the promises: all 24 files that its first two phases saved failed. It came with the fix for W53, and was in no release.

**How it showed.** `why --save` and `why --from` exited 2 with `Unrecognized field "unannounced_restart"`, once any device that the answer read had a gap or a restart.

**Cause.** That fix gave `Coverage.Hole` the method `isUnannouncedRestart()`. Jackson took it for a property and wrote it, and the reader refuses unknown fields. No test saved evidence that held a hole.

**Fix.** The project's mapper no longer takes `isFoo()` for a property. Ignoring this one method would have left the trap for the next.

**Test.** `WhyTest.evidenceThatHoldsAGapRepeats`, which failed with the same message before the fix.

**Cost.** None. No other type that is written as JSON had such a method.
