# C45: a node that was far over its budget never got room

**Found by** a model testing the operator's tools.

**How it showed.** One node passed its allowance for copies and fell behind. After the ages were shortened the others were swept to 0.5 MB, and it kept 297 MB and stayed `catching up`. `node restart` of the others waited for it.

**Cause.** Only nodes that lacked nothing were swept, and this one could copy nothing until it had been.

**Fix.** Nodes that are up and behind are swept too, after the others. They take no part in the mark.

`node restart` of another node still waits, and should: that node and one more hold the only copies of what the full one lacks. The runbook now says so, and what to do. The finder's script also expects those restarts to go ahead, so it cannot pass.

**Tests.** `BudgetTest.alsoForANodeThatIsSoFarOverThatItHasFallenBehind`.

**Cost.** A node that is refilling is swept as well, and one that comes up behind causes another mark.
