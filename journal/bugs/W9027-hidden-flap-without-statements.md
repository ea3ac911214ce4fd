# W9027: without statements, a flap that the fault hides is taken to be over

**Found by** a model running unused seeds: 27070005 `--without-statements` had 2 wrong answers, at second 20.9055.

**The product was wrong.** A bug keeps a route from two spines. The destination's link then fails, and is back at 18.448. The repair reaches the switch before the spines at 20.905.
Without the bug the spines would have lost the route and be waiting for it too, and no record says for how long. The answer confirmed that undoing the bug was enough, half a millisecond later.
The guess for hidden changes goes by statements, or by entries that are still late. Here there were neither.

**The fix.** Without statements, a change stays pending until twice the time that it took to reach the failing path. That is the rule for statements, with the entries in their place.
The two answers now have the bug as `possible` and name the apps that make no statements, and the seed's other 38 are as before. Using the longest recorded wait only once would have missed this moment by that half millisecond.

**A second seed.** With that fix, `sim generate --seed 27031000 --count 30 --without-statements` was the same as before: 110 of 1,200 incomplete, and the 4 wrong answers of 27031001 that an earlier run had listed.
There a shutdown takes 11 s to arrive, and hides a flap that so reaches the failing path not at all. So a hidden change is also pending for as long as any change since the fault took to get there.
That run now has no wrong answer and 118 incomplete ones. The 8 more are all of that seed.

**What is left.** A write that was never made may take more than twice as long as those that were. That is so with statements too.

**Tests.** Both seeds in `HardMomentsTest`. See also [the survey](W9041-undo-confirmed-by-another-timing.md#the-survey).

Withholding `confirmed` was [considered again](W9041-undo-confirmed-by-another-timing.md#withholding-confirmed), and not built.
