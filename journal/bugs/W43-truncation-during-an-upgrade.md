# A list that a node of 0.1.0 had cut passed for whole

**Found by** a model testing the operator's tools.

**How it showed.** `changes` printed 100 of 150 changes as all of them.

**Cause.** `ChangeList` worked `truncated` out from `next`, which 0.1.0 does not send.

**Fix.** It keeps the reply's own field, and the text then advises `--limit`.

**Tests.** `ChangeSearchTest.aListThatAnOlderNodeCutStaysCut`.

**Cost.** None.
