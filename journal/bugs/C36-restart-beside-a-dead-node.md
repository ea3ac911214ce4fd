# With one node dead, a restart of another ended the lists

**Found by** a model testing the fixes to the store and the map.

**How it showed.** With c dead and a restarted, `changes` gave 503 and `status` was incomplete until c returned. The fix for
[L18](L18-empty-nodes-list-nothing.md) had brought that.

**Cause.** Only a node that had caught up with both its peers was a witness, and a node that starts beside a dead one never does.

**Fix.** A witness needs only to hold its own votes. So a node counts on the terms on which it votes: its disk is vouched for, and it has copied all
that the peer which is up holds.

**Tests.** `WitnessTest`.

**Cost.** An emptied or copied disk is still no witness until both peers have answered.
