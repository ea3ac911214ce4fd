# C3000: the copies for a node on probation lacked two headers

**Found by** `ChoiceOfNodeTest.noQuestionWaitsForAFailingNodeAgainUntilItHasAnsweredCopies`, which took 14 s, 38 s and 215 s in three CI runs.

**Cause.** `Attempt` built a request in two places. The copies that a node on probation answers had neither the time that the question had waited nor the version of the client's map.
The test's servers read the first, and so failed every copy. The mended node was then asked first only after both others had lapsed too, which takes a busy machine. On an idle one the test had not ended after a minute.
A real node takes a missing wait for zero, and reads the version only of writes, so no user was affected.

**The wrong guess.** `Probation` doubles a node's debt for a late copy, so busy cores were thought to keep a sound node unused. A late copy takes over 300 ms, and these took none.

**Fix.** One method builds every request. The test is unchanged, and takes 4 s.
