# W9042: a withdrawal that cost a route its slot is left out

**Found by** a model running unused seeds: 64700083 had 6 wrong answers.

**The product was wrong.** Two spines' tables fill. A rack is withdrawn and announced again, and its route is refused. A switch then fails and returns, which begins a new outage at those spines.
The search tried the withdrawal, and its undoing delivered. `ReplacedTexts` then dropped it, as an edit that was overwritten before the outage began and whose effect is long gone.
At a full table the effect is not gone: the slot is.

**The fix.** Such an edit stays a cause if the packets die for a refused route, and a removal on that switch cites the edit. Exempting every edit at a full table would bring back old texts that merely cover the fault.

**A wrong guess.** `Steering` was suspected first, as it drops old removals. A print of each trial showed that it let this one pass.

**Test.** The seed in `HardMomentsTest`; all 40 of its answers are now complete and right. See also [the survey](W9041-undo-confirmed-by-another-timing.md#the-survey).
