# L9024: nodes kept two contents for one id, and said nothing

**Found by** a model that ran the stories of [L30](L30-old-disk-votes.md) and [L1100](L1100-agent-after-a-rival-and-a-snapshot.md) on, past the absent node's return.

**How it showed.** For a minute b showed X and the others Y, each as complete, and no dispute was reported. In one variant X was overwritten on b.

**Cause.** `Adopter` looked at a peer's head only if it reached further, so copies of equal length were never compared. A longer one was appended first and compared afterwards, and the result was one line in a log.

**Fix.** `Splits` compares the hash of every head and copy before anything is taken. The finder names the device in its pings. Every node then reads it as unreachable, ahead of its caches, and no refresh is certain of it, which also stops sweeps.
A node that the shard has left keeps its copy. A finding ends when the peer has restarted and caught up without finding the same, as an emptied node does.

| Option | Outcome |
|---|---|
| End it when the hashes are seen to agree | Rejected on paper. Past hashes are not kept, and a busy stream is seldom equally long on two nodes |
| End it when a ping no longer names the device | Rejected on paper. Each restart of the finder would put one version back into answers |
| Stop the device's writes, as etcd's alarm does | Rejected on paper. Its agent would drop changes while it waited for an operator |
| Let the two that agree win | No. Both versions were acknowledged |
| Compare counts and packets too | Not at first: a restore skips what does not fit with a made-up hash, so sound replicas might differ. [Later](#the-remainders) for streams that no backup held |

**Tests.** `SplitTest` in the simulation, and `SplitHistoryTest` with real stores, `explain`, `status` and the way out. Every story and seed now also fails if a node reports a split that the oracle has not seen.

**What is left.**

- The overwritten X was not confirmed on b's disk. The fake store loses half of all confirmations for good, and the real one saves them every half second. Without that, X looks like any rival's losing tail, which must give way. So a node that dies within a second of the vote still gives X up, but [keeps its bytes](#what-is-given-up).
- A longer copy is verified only by its last piece, so earlier pieces are appended to the other version. Nothing confirmed is replaced, and the split is still found.
- A stub carries its own hash. If the longer version has been swept past the shorter one's end, the difference is not found.
- Findings are not reported from disk. If all who know of one restart while one version is away, the other is shown until it returns.
- Rival incarnations whose times overlap have different ids, and are not compared.

## What is given up

No rule on b can save X's place. Take two runs. In one, a votes for X, X is acknowledged, b dies before it saves the confirmation, and a is put back to its snapshot. In the other, the proposal never reaches a, and b dies at the same point.
Then a and c confirm Y. All three disks are the same in both runs, and so is every later message. In the second run X is an ordinary loser, and to call that a split would take a device out of answers after any contest between writers.
Only a second sync before each acknowledgement would make the runs differ.

So `Replica` hands every unconfirmed change that it drops to `GivenUp`, whatever the reason. X can also go for a mark, for another beginning, or because the shard has left.
The journal's writer syncs that file before its next write, so the removal never reaches the disk first, and a failure counts as a failed write of the journal.
A sync on the protocol's thread was rejected on paper: a shard that leaves drops the tails of all its devices at once.

A drained node deleted its version after a restart, because `Leftovers` takes any longer stream for a continuation, and only the finding in memory had stopped it.
The split devices are now noted in the file `SPLIT`, and for those a longer stream is not taken on trust. The note ends when a node that keeps the device has caught up, with its peers up, and knows of no split.

Tests: `SplitTest.aVersionWhoseConfirmationWasNotSavedIsKeptAside` and `alsoWhenItRestartsAndTheOthersAreLonger`, `GivenUpTest`, and `SplitHistoryTest`, which records the file in another cluster.

## The forwarding index

Found by reading, while merging the work of 0250e296. With 64 devices or more, a home's word lets the index serve a device with no read, so a split one was still answered for. `ClusterHistory.tables` now leaves it out, and so does `inMemory` (`FollowedHistoryTest.aSplitDevice*`).
Once the split is over, a node's memory may still hold the version that was given up, under the same marks. The manual says to restart the other nodes.

## The remainders

All were found by reading, and then shown by tests.

| Remainder | Now | Test in `SplitTest` |
|---|---|---|
| A node that was drained while away deleted its shorter version, and nobody found the split | `Continuations` reads one holder's further entries, and carries the node's own hash through them. A device goes only once that matches | `aNodeThatIsDrainedWhileItIsAway*` |
| Restarts ended the report of a drained node | It reports every device in its file `SPLIT` until a holder is seen to continue its version | `noRestartEndsWhatADrainedNode*` |
| A drained node kept the chosen version for good | The same comparison lets it delete | `aDrainedNodeWithTheChosenVersionDeletesIt` |
| Counts and packets were not compared | They are, at equal lengths and after each copy, so nothing is hashed twice. Incarnations that a backup may have held are left out | `countsAndPacketsAreComparedToo` |
| 32 MiB of later losers pushed X out of `given-up.jsonl` | Full files are numbered, and kept up to 1% of the disk. A deletion is logged | `GivenUpTest` |

| Other ways to compare a shorter version | Outcome, on paper |
|---|---|
| Compare only its last entry | Wrong. A split device goes on recording, so both versions can end alike |
| Have the holder compute its past hash | It saves the network, and not the reading. It needs a new field, which a node of ca6e27d9 would ignore |
| Compare with all three holders | Three times the reading. One is enough: that one has the records, and the holders compare among themselves |
| Never delete a given-up file | Two rival writers would fill the disk. No rule tells X from a loser, so some bound must be able to take it |

**Cost.** After an ordinary move the further entries are those of a fraction of a second. A node that returns after its shards were replaced reads all changes since it left, once, 256 KiB at a time. That was not timed.

**Still left.** Two cases were taken on trust, until [L4701](L4701-drained-node-deleted-on-trust.md).
A drained node whose version is the longer keeps it, and logs an error, but reports no split until the holders have caught up with its length.

## After a sweep, a restart or a drain

Found by a model reading the lists above, and shown by tests.

| Remainder | Now | Test |
|---|---|---|
| The longer version was swept past the shorter one's end. The shorter node appended the stubs, took their hash, and the two versions passed for one | A copy with a stub also gives the sender's hash at the asker's end, or just before the run in which that lies. "Past hashes are not kept" was wrong: each block's first is, so any costs one read | `SplitHistoryTest.aSweepOfWhatANodeLacks*` |
| All who knew restarted while one version was away | A node reports what is in its file `SPLIT` from its start, until it and the other holders have caught up and compared | `SplitTest.norDoRestartsOfAllWhoKnow*` |
| A drained node with the longer version reported nothing | It compares its own past hash with a holder's end | `SplitTest.aNodeThatIsDrainedWhileItIsAwayFindsItWithTheLonger*` |

**Cost.** Each piece of a copy that has a stub reads one more block at both ends. A node that restarts during a split leaves the device out until no neighbour is away.

**What no comparison can find.** Versions that differ only in changes which the peers have swept. And a version is still [given up](#what-is-given-up) if its node dies within a second of the vote. Syncing each confirmation before the acknowledgement would end that. It was not built: it doubles every write's wait, to save one outcome of the three faults of [L30](L30-old-disk-votes.md), and the bytes are kept.
