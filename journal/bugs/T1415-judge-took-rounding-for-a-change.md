# T1415: the judge took a rounding error for a change in a loss

**Found by** a model running unused seeds of `sim generate`. 8d13d32 has it too.

**How it showed.** `sim generate --seed 27040110 --moment 4.565655` called an observed share of 139 in 300 wrong, "where the run lost [0 of 0]".

**Wrong guess.** That it was another case of W1321. The answer is right.

**Cause.** A pinned route at 3.022 sent the same packets to the same deny by other ways. One class's share is 0.0296875, which rounded to 0.029687 before and 0.029688 after.
`SpellCheck` compared the rounded sums, took the loss for changed, and so left out the one whole second that the answer counts.

**Fix.** It compares the sums themselves, to within 1e-9 where the rounding allowed 1e-6. The share then equals the run's own count.

**Test.** `OverlappingLossesTest.butNotWhenTheSameShareTakesOtherWaysToIt`.
