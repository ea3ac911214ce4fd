# W782: the wrong rule of a buggy version was named

**Found by** a model testing controller bugs and closure.

**How it showed.** 1.1 broke `want`, and renumbered or renamed `place` below it. The answer showed the texts of `place`.

**Cause.** `CauseReport` took the changed rule that was nearest to the switch.

**Fix.** `FaultyRule` replays each changed rule alone, and then with the others of its relation. Alone was not enough: leaving out a renamed, sound rule also removes the deny. If no part ends the loss, the deploy is still named, with the nearest rule.

**Test.** `LaterVersionsTest.theRuleThatIsNamedIsTheOneWhoseTextLosesThePackets`.

**Cost.** A trace for each changed rule that alters the failing path.
