# C1037: a replaced `adapter config` takes its device back

**Found by** a model testing the fix of C912.

**How it showed.** Its folder went away, a second adapter took over, and the folder came back. The first restated its stale files, and the second stopped for good.

**Cause.** Between connections the loop holds no device, so it hears of no successor, and opening a device supersedes any writer. C912's check needs a second device.

**Fix.** Every adapter reopens with `Agent.resume`. That claims only the number after its own, and gives way if it is taken, as a device does that has lost records.
A claim that is not answered in time stays out, since only its answer tells whose the number is. A late win is discarded, as its date is too early to vouch from.

**Rejected.** A second device for each adapter would need wider credentials. Keeping the old incarnation open would vouch for its counts. Going on to the next number after a timeout would pass the successor.

**Test.** `AdapterLoopTest.oneWhoseSourceWasAwayLeavesTheDeviceToItsSuccessor`, and two in `TimeAndIncarnationTest`.

**Cost.** One empty incarnation after a late answer. An adapter also stops if its successor has already come and gone, as a connected one does.
