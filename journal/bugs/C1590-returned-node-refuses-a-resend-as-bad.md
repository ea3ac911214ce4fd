# C1590: a returned node refused a resend of a freed incarnation as bad

**Found by** a model testing the fix of [L1516](L1516-freed-id-takes-a-returning-nodes-failed-write.md). That fix caused it: before, the request was put off as busy.

**How it showed.** A node was killed in the middle of an incarnation, which went on, expired and was freed on its peers. The acknowledged lines, sent again through the returned node, were refused with "seq has a hole", until it had kept its part for `min_stay`.

**Cause.** An incarnation counted as freed only if the replica that answered had nothing of it. The returned node has its start, and the peers no longer fill their hole from it.

**Fix.** Once two replicas have reported a hole, an incarnation also counts as freed if the replica that answers holds less of it than its stubs count. Lines within that count are acknowledged, and later ones are refused, as on the peers.

**Not taken.** The same rule before anything is sent. A replica that is still copying an incarnation that stays looks alike, and its lines would not be compared.

**Test.** `ReturnAfterFreeingTest.itGivesUpItsCopyAndItsFailedWrite`.

**Cost.** None.
