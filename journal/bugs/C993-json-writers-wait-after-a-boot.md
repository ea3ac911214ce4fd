# C993: JSON writers wait after a boot with a peer away

**Found by** a model reviewing the tests that L30's fix changed.

**How it showed.** Two nodes lose power while the third is down. Once they are back, a JSON writer's next record is put off.

**Cause.** The wait is the price of a right answer: [the same files and messages](../decisions/who-writes-after-a-boot.md) follow a rollback, in which the third node holds that id.
Repeating the last record was thought to end the wait safely, and was L986.

**What was done.** `status` names the node and says to start or replace it. The refusal says so too, and that an incarnation numbered by the clock goes on at once.

**Tests.** `OldDiskTest.statusNamesTheNode*` follows both pieces of advice. `twoNodesThatWentDownTogetherTakeABareRecord` stays an expected failure.
