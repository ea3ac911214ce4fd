# W747: a new rack had an outage from before it existed

**Found by** a model testing answers and lists.

**How it showed.** Once the inventory had restarted, a rack that came at second 30 had an outage from second 0.

**Cause.** Any record of a later incarnation from before the window counted as restated, and so as listed for ever.

**Fix.** As for [W746](W746-rack-recorded-again.md). `Listed` also took a rack that a restart left out, and that was added later, as listed throughout.

**Test.** `InventoryChangesTest.aRackThatCameAfterARestartOfTheInventoryHadNoOutageBefore` and `norHadOneThatTheRestartLeftOut`.

**Cost.** None.
