# W185: `began` is 5 s before the window

**Found by** a model running the check of all promises, in 7 complete answers.

**How it shows.** A deny arrives while the source's switch has sent no mark. That switch then restarts, and states no gap. The cause is right, but `began` is 5 s before `since`, whatever that is. Release 0.1.0 rightly gives null. A mark before the restart mends it.

**Cause.** Not traced. The edge of the look back seems to be taken for the onset. In the test's fabric it shows only if the pair had delivered before.

**Still open.** No fix was tried.

**Test.** `UnsureTimesTest.aLossThatBeganInTheSourcesGapIsNotDatedFromTheWindow` is expected to fail.
