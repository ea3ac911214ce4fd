# Rules were replayed wrongly across a deploy

**Found by** a model testing on-call work.

**How it showed.** A rule that went with a restart lived on, and an innocent line was named. A deploy that added a field was `unexplained`.

**Cause.** A new process does not remove the rules that it never had. And `App` parsed every text with the newest declarations, so the old
ones no longer parsed.

**Fix.** `App` reads one release at a time, each with its own declarations. A rule that a restart leaves out has an [implied
removal](N04-removal-forgotten-after-restart.md), which belongs to the new process's deploy. A process that declares no rule at all takes
none away.

**Tests.** `CausesAcrossRestartsTest.aRuleThatWentWithARestartIsNotReplayed` and `theVersionThatLeftItOutIsACause`;
`DeployCausesTest.aDeployThatAddsAFieldIsReplayedWithTheOldDeclarations`, for a key and for a value.

**Cost.** None known. Speed was not measured.
