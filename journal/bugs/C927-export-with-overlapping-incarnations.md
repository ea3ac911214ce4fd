# C927: an export of 0.1.0 with overlapping incarnations is refused

**Found by** a model testing exports and upgrades.

**How it shows.** Under 0.1.0 a writer restarted with its clock 2 s back. `record` of its export exits 2 at the second incarnation's first line. A backup of the same history restores.

**Cause.** `Succession` refuses an incarnation that begins before a confirmed record of an earlier one, since every select would then pass over that record.

**Not fixed.** All were judged on paper.

| Way | Trouble |
|---|---|
| Let exports pass | 0.1.0 did not mark them. The lines are byte for byte a live writer's whose clock went back, and taking those hides an acknowledged record |
| Let it pass if both come in one request | A live writer's batch can hold both, and an export can be cut between them |
| Date the second incarnation later, or leave the overlap out | That changes or drops records, without the owner's say |

**Test.** checks/known-bugs/C927-export-of-first-release-cannot-be-recorded.py.

**An option for the owner** was judged by reading the replicas' code, and not built. A flag in the request is not enough. The rule is checked again when a peer's unconfirmed end is copied (`Acceptor.clash`),
and `Replica.yieldToConfirmed` discards an unconfirmed beginning that breaks it, which may be an acknowledged one. So the flag would have to be stored and copied with the stream, in a new format.

**The way round,** which was run: record the export into a new cluster of 0.1.0, and upgrade that. Today's export of it has the same bytes.
