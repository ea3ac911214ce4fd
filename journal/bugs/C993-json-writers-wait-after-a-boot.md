# C993: JSON writers wait after a boot with a peer away

**Found by** a model reviewing the tests that L30's fix changed.

**How it showed.** Two nodes lose power while the third is down. Once they are back, a JSON writer's next record is put off.

**Cause.** The wait is the price of a right answer: [the same files and messages](../decisions/who-writes-after-a-boot.md) follow a rollback, in which the third node holds that id.
Repeating the last record was thought to end the wait safely, and was L986.

**What was done.** `status` names the node and says to start or replace it. The refusal says so too, and that an incarnation numbered by the clock goes on at once.

**Tests.** `OldDiskTest.statusNamesTheNode*` follows both pieces of advice. `twoNodesThatWentDownTogetherTakeABareRecord` stays an expected failure.

## `record -` ended during the wait

A model reviewing the open bugs noted that piped input may not be repeatable, so the wait lost it.

**Fix.** For standard input, or any file that is not a regular one, `record` sends the lines again until they are saved, and says what it waits for. That goes for every passing failure, such as two nodes down or overload. A bad line or a refused credential still ends it.

**Test.** `FeedTest.pipedLinesWait*`, which needs the new class. On three real nodes, 8d13d32's command exited 1 within 30 s of such a boot, and this one kept waiting.

**Cost.** A script that pipes into a cluster which is down now waits, where it failed. The pipe's writer blocks meanwhile.

## `status` left out `node remove`

After a boot, a lost node's shards are handed on only once an operator removes it, and `status` named only the other two ways out. It now says so, with four nodes or more. `OldDiskTest.untilAnOperatorRemovesThatNode` failed without that.
