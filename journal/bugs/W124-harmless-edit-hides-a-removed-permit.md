# W124: a later harmless edit hid a removed permit

**Found by** a model testing the fixes to finding the loss.

**How it showed.** A permit was removed before the window, and an unused one during it. The complete answer was `never_worked`, by the default deny.

**Cause.** The loss was split at the harmless edit, and when the counts showed no rise there, it was not split at all.

**Fix.** As for W123, such an answer is incomplete. Walking on to the earlier edit would give the right one, and was not tried.

**Tests.** `AllowListTest.aLaterHarmlessEditLeavesNoCompleteAnswerWithoutThePermit`. Only the finder's script was run before the fix.

**Cost.** The answer is incomplete, though the counts of the earlier edit's time could decide.
