# K35: the promise check barely held `began`, and passed with no complete `why`

**Found by** a model reading the history of the tests. [A second one](../runs/review-of-weakened-tests.md) gave the lines, and its review lists what is still weak.

**Cause.** b4e9e3b0 let any one complete answer do for `indexed`. In `judge_why`, a null `began` always passed, and none was checked for a loss from before the window.

**The fix.** `indexed` demands complete answers under each of P20, P21 and P50. `began` may be null only if the loss began in swept time. For a loss from before the window, it must be when one of the lost headers or flows began to be lost.

**What failed.** Allowing only the beginnings of headers fails one answer of `overlaps --part with_rules --seed 1`, about racks 1 and 2. One of two spines had lost every header for 20 days, and a permit was then removed inside the window. `began` was that removal, which is K13. To see it, delete the line of `judge_why` that adds the flows' steps to `fair`.

**What was run.** That stricter rule, in `indexed` and the three phases of overlaps, on a machine so loaded that only `overlaps_without_rules` finished, and some questions went unanswered. No other `began` was wrong. The rule as it is kept was run on that one case alone, and the last demand of `indexed` was not reached.
