# K1: a progress line vouched for records that no node remembered

**Fixed** by the last section, which replaces the earlier fixes and their tests.

**Found by** a model reading the journal.

**How it showed.** Every data folder is emptied. A JSON writer's bare progress line is taken, and its device is complete without its records.

**Cause.** A lost disk was known only from a peer's memory.

**Fix.** A node's [anchor](../decisions/anchored-disks.md) outlives its data folder, so it knows by itself that it was emptied. Two such nodes refuse the line, as after any two lost disks.

**Test.** `GuessedEndTest.norOnceEveryDiskHasBeenEmptied`.

**Cost.** In such a cluster an incarnation must begin with a record.

**Still open.** If the cluster folders are fresh copies too, nothing remembers: `norOnceEveryMachineHasBeenSetUpAnew` is expected to fail. So it is if all machines go back to snapshots of one moment. Only a progress line that names its seq could tell.

## Since the anchor has left the cluster folder

Fresh folders on the same machines are now known for emptied ones, and folders that all go back with no boot for copies (`LostDisksTest.theAnchorOutlives*`).

For the rest, take a device whose record 1 is saved, and a writer P that only ever sends progress lines.

| | Harmless | Rolled back |
|---|---|---|
| 1 | All machines lose power | All are snapshotted. Another writer's record 2 is acknowledged, and it ends |
| 2 | All boot. P sends a line | All are put back, and boot. P sends a line |

The nodes and P cannot tell these apart, and no node is absent, so no wait ends the doubt. With new machines for the snapshots, the twin is a new cluster.
The only safe rule refuses P's line for good after any power cut, and in every new cluster. That costs no time but withdraws the documented line, whose meaning is "whatever is already recorded".
A sole writer that sends its last record before the line is safe in both, as every agent is. With two writers, that still passes over the other's later records.

## A line that names its seq

A model reviewing the open bugs proposed two things, and both were built.

| Attempt | Result |
|---|---|
| Count a booted machine's disk as lost, and refuse a bare line for a stream with no record | Undone. The expected failure passed, but 7 tests of sound clusters failed: all six orders of `oneLostDiskIsNoReasonToRefuse*`, and `RecordingTest.aDeviceMaySendOnlyProgress*`. The refusal is final, so a power cut would end writers, and a device with no records could not be loaded |
| **A progress line may carry `after_seq`, and `record` adds it** | Kept. On three real nodes that were set up anew under a running `record -`, 8d13d32 took the line and showed the device complete without its two records. Now the line is refused as a hole |

Sending the last record before every line would do the same, but each replica might unpack a sealed block to compare it, for each quiet device at each line.
The seq is a lower bound, so a device with a second writer goes on. For a node that does not know the field, `record` sends the request again without it.

**Tests.** `RecordingTest.aProgressLineThatNamesASeq*` and `FeedTest.aProgressLineNames*`, which use the new field.

**Cost.** `record` parses a part that has progress lines before it sends it, and not meanwhile; not measured.

**Still open** for a line with no `after_seq`, and for another writer's later records.

## Every line names its seq

The cause of all the above is one thing: a bare line meant "whatever is recorded", and only the writer knows what that should be. So a line now has `after_seq`, which may be 0, or follows its record in the same request. Any other is refused as bad, with the field's name.
The earlier attempt refused only after a boot, so a power cut ended working writers. This rule fails on a writer's first day, when someone is watching.

**Deleted.** The trial round (`Voter.tryMark`), `Losses` with its part of every survey and of the disk's note, and the guesses of `RecordLoader`. `RunStart` is what was left of `Losses`.
Two waits went with them: after a crash with a peer away, and after a move of all nodes at once.

**The seq is exact now.** It was a lower bound, which the guess then raised. A wrong seq cannot do harm by way of a replica that is behind, though I first feared so: a JSON batch is tentative until a second round, so the confirmed record displaces the mark (`NamedEndTest.evenByWayOfANodeThatLacksTheNextRecord`).

**An opening line** was the last thing that needed a read, since a batch may say when its stream began only if the stream is new. Such a line now goes ahead in a batch of its own, which costs one more round for each frame that has any.

**What `record` does with a line that follows no record of its input:**

| Option | Result |
|---|---|
| Add 0 | Every old export opens. But a lone line into a cluster that was set up anew still vouches for lost records, which is this bug |
| Ask the cluster | The guess again |
| Refuse | Old exports fail: they open incarnations with such a line |
| **Go by the rest of the input** (`AfterSeqs`) | The next record gives the seq. Other incarnations of the device, or `without`, show an export, and give 0. Left over is an old export of a device with one incarnation and no records, which has the very bytes of a writer's lone lines: it takes `--export` |

A part of the input may end between an opening line and its record, so `record` holds back up to two such lines until it has read on.

**Tests.** `NamedEndTest` replaces `GuessedEndTest`, with the same faults; the line is now a hole where it was "two disks". `ProgressLineTest`, `FeedTest` and `RecordingTest.oneThatNamesNoSeq*` have the rule itself, and the old code took the lines that they see refused.
The tests of restores name the seq at which the restored cluster ends, which is what the node guessed before, so they ask the same of `RestoreGuard`.

**Old exports over HTTP** were at first refused at each line that opens an incarnation, which `StoredDataTest` showed. A node now takes a bare line if the same request goes on to that incarnation's first record. That fix first took a line that was later than the record too, and so saved a mark which denied it; `record` did the same. The record must be later now.

**Not done.** Most of `RestoreGuard`'s rules for progress lines now refuse what a hole would refuse anyway, and could go. While a cluster is upgraded from ca6e27d, an old node still takes bare lines, and new voters pass its trial as an empty batch. An old node refuses `after_seq` 0.
