# W154: a loss was dated from the inventory's restart

**Found by** a model that restarted the devices of `checks/promise-check`'s fabric at random, in one process, and let changes reach switches while they were unheard.

**How it showed.** The window began while the inventory was restating. An older loss was said to have begun when its rack was restated, in a complete answer.

**Cause.** A read that begins then finds nothing of the earlier incarnation, so the rack passed for new. Only a restatement from before the window was taken as one.

**Fix.** So is all that the incarnation of the window's start recorded before it had restated.

**Test.** `CausesAcrossRestartsTest.aWindowThatBeginsWhileTheInventoryRestatesKeepsAnOlderBeginning`, seen to fail first.

**Cost.** None.
