# C985: `record` exited at its next record after a boot with a peer away

**Found by** a model testing the fix of L30.

**How it showed.** A running `record -` ended with status 1.

**Cause.** L30's fix puts off a writer that does not repeat its last record, and `Feed` did that only before progress lines.

**Fix.** It does so before a record that is put off too.

**Test.** `FeedTest.aRecordThatIsPutOff*`, which was not run without the fix.

**Cost.** One more request. An input that lacks the device's last record still waits for the absent node.

**Undone since.** The repeat was L986's way in, so the record now [waits for the absent node](../decisions/who-writes-after-a-boot.md), and the repeat and its test are gone.
This bug's script cannot pass on a right fix: its history is the harmless twin there.
