# N72: a saved line is named for the same change made by hand

Ended since by [the rule for triggers](the-change-that-began-the-loss.md). This is the account from before.

**Found by** a model reading the manual for wrong answers that it excuses. It is what [N06](N06-line-without-effect-blamed.md) left.

**How it shows.** A `network` line or a flow is taken out of its file, which is never applied. Someone then withdraws that route or deletes that flow by hand. The answer names the line, completely, and after 10 s only as likely.

**Cause.** The feeds are the same as for a late deploy.

**Why it stays.** No rule on these records can tell the two apart: the test's history is also that of `FabricTest.aCommitIsNoLossUntilItIsDeployed`, where the line is guilty. [saved-and-applied.md](../decisions/saved-and-applied.md) has the options, such as reading the running configuration.

**Test.** `FabricTest.aSavedLineIsNotBlamedForAWithdrawalThatIsInNoFile`, expected to fail.
