# W1000: undoing a deploy takes too much along (also W1002 to W1005)

**Found by** a model testing the fixes of W780 to W783, which caused all five. 1c5b57d answers each rightly.

**How they showed.** Complete answers confirmed a harmless deploy (W1000, W1002), or cleared or omitted a buggy one (W1003 to W1005).

**Cause.** An undo took whole later deploys along, with their unrelated bugs and mends. Any edit of a rule for a relation counted as the heir of a removed one, and nothing asked whether the later deploys alone were the cure.

**Fix.** The unit is one deploy's edit of one rule. `EditGraph` says which edits rest on which, `Handovers` decides by entries what the texts leave open, and `Reverts` settles each conflict by replay. An heir in another app is named only if the cure needs it. [The decision](../decisions/undoing-a-deploy.md) has the options and wrong guesses.

**Test.** A story for each in `LaterVersionsTest`. `TangledDeploysTest` generates all five kinds.

`LaterVersionsTest.twoBugsStayApartWhenBothRulesAreRenamed` was itself wrong. It renamed `up:` by replacing text, which also turned the field `group:` into `groout:`. So its harmless third version broke every group, which the old undo hid. It now renames only the rule.

**Cost.** Up to two more replays for each step that later edits rest on, and three looks at the failing path's entries for each rule that may have replaced a removed one.
