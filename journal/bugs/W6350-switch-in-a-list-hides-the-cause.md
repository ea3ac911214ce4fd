# W6350: a rule with `S in [...]` hid the cause

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A line denied the pair through a rule that tests the switch against a list. The answer was a complete `unexplained`.

**Cause.** Alike switches share one replay. Whether a step tells switches apart was taken from `ExpressionCost`, which lists variables for another purpose and left out the target of `in`.

**Fix.** The compiled premises say which slots they use. The second list is gone.

**Test.** `AlikeSwitchesTest`, and the law that [shortcuts do not matter](../decisions/laws-of-why.md).
