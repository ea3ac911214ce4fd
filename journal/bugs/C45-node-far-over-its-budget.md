# C45: a node that was far over its budget never got room

**Found by** a model testing the operator's tools.

**How it showed.** One node passed its allowance for copies and fell behind. After the ages were shortened the others were swept to 0.5 MB, and it kept 297 MB and stayed `catching up`. `node restart` of the others waited for it.

**Cause.** Only nodes that lacked nothing were swept, and this one could copy nothing until it had been.

**Fix.** Nodes that are up and behind are swept too, after the others. They take no part in the mark.

**Tests.** `BudgetTest.alsoForANodeThatIsSoFarOverThatItHasFallenBehind`.

**Cost.** A node that is refilling is swept as well, and one that comes up behind causes another mark.

## `node restart` still waited

At first that was left, since the node to be stopped and one more hold the only copies of what the full one lacks. But the wait could never end: shorter ages take a restart. The runbook had to advise signals, which carry the same risk without the check that only one node stops.
`node restart` of the full node itself also waited for ever, for it to be `up`.

**Fix.** A node that has had no room for 5 s, and has copied all that it can, says so in its pings and in `/v1/nodes` (`waits_for_room`). A stop does not wait for it where the shard's third node is whole, and `node restart` takes it as back. `/ready` still gives 503, since it says that every copy is there.

**Tests.** `StopTest.aNodeThatIsBehindForLackOfRoom*` and `unlessTheThird*`. They were not run before the fix.

**Cost.** During such a restart a shard has one whole copy that is up, and one on the stopped node's disk. Its writes wait.
