# W930: a citation passes as clear once its key's earlier edits have all been swept

**Found by** a model, with the random histories of `SweptAnswersTest`.

**How it showed.** A key's first edits come within 3 s, and a sweep keeps only the later one. A record that lagged behind the earlier one is loaded afterwards, or stayed only as another's neighbour. `explain` is complete with the version that was current by the clocks. An unswept copy says that it is in doubt.

**Cause.** Nothing tells a key's first version from the first that a sweep has left. A stub names only the kept version that it replaced.

**At first** it was left open. An earlier kept version, an earlier citation, or later effects that use up the edits are taken as signs, and give `expired`. Doubting every first version below the floor would make most old answers incomplete. Keeping each key's first version in every incarnation would stop incarnations from being freed. A stub, and an export's line, could name the kept version that *follows* it; that was not built.

**Tests.** `SweptAnswersTest.aLateCitationIsInDoubtIfTheKeyLostAllItsEarlierEdits`, expected to fail. The random test passes over exactly this case.

**Cost.** None.

## The fix

A stub now names the kept version that follows it, and so does an export's line: see [the decision](../decisions/what-precedes-a-kept-version.md).
The test passes, and the random one passes over nothing. What earlier releases swept has no such stubs, and is still judged by the signs above.
