# C04: a cluster at its budget never recorded again

**Found by** a model reviewing release 0.1.0.

**How it showed.** A full node counted as not caught up, so it neither led a sweep nor was swept, and `node restart` waited for it. `restore` exited 0 over the budget.

**Cause.** "Has room", "is level" and "is whole" were one flag. `restore` noticed the budget only if the store happened to look at its disk in time.

**Fix.** Sweeps ask whether a node lacks nothing. Pings say apart that a node lacks only room, which is enough for a planned stop and for `/ready`. `restore` compares what it has written with the budget.

**Tests.** `BudgetTest`, `StopTest.aNodeWithoutRoomCountsOnlyWhileItLacksNothing`.

**Cost.** Restarting a node beside one that is over its budget holds records back until it returns. Refusing that would make the advice to shorten the ages impossible to follow.

**A rest, on a fast machine.** A model ran the original case again, and it failed three times of three. Its 6,000 records now came within 2 s. A device is swept only up to 2 s before its last mark, and a full cluster takes no later mark, so the
burst stayed for good. While a node is full, a device that wrote in those 2 s is now swept to its end. Such a device's state at its last mark then reads as `expired`, which can make an answer about a switch that has long been dead incomplete.
Test: `BudgetTest.alsoIfABurstJustBeforeTheLastMarkUsedUpTheBudget`. Only the original case was seen to fail without the fix.
