# W59: after a sweep, a line that came again passed for a restatement

**Found by** a model testing the operator's tools.

**How it showed.** A line went while its repository was restarting. Once that was swept, someone else added the same tuple. `why` blamed the old line and its author, and `changes` listed nothing. Both were complete.

**Cause.** A sweep drops versions that only say the same again. So `Continuity` took every key as kept through a restart below the floor, if it had any later version.

**Fix.** It now goes by what a sweep can drop. Lines, events, deploys and rules are never dropped (`Forgotten.sparesEveryVersion`, which the sweep uses too), nor is a key's last version below the floor. In both cases a missing
restatement was never made. For what is left, a derived tuple whose next version is below the floor too, the key went if something that it cited was removed during that restart.

**Test.** `CausesAcrossRestartsTest.aLineThatWentWithARestartIsNewWhenItComesAgainAfterASweep` and `soIsAnEntryThatAnotherLineBringsBack`. The second showed the same mistake for a switch's entry, with the deleted line as a further cause.

**Cost.** A look at the inputs of each derived tuple that spans a swept restart; not measured.
