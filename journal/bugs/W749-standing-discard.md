# W749: a standing discard route hid a silent outage

**Found by** a model testing answers and lists.

**How it showed.** The answer blamed a bogon route that had dropped nothing. With a deny in its place it was right.

**Cause.** `Losses` and `Choice` each had a test for background loss, and the first, like the test of use, knew only denies.

**Fix.** Both call `Outages.isStanding`. Use is judged alike for all entries that drop. See [the decision](../decisions/harmless-loss.md).

**Test.** `HarmlessLossTest.aStandingBlockHidesNoSilentLossThatIsOver`.

**Cost.** None.
