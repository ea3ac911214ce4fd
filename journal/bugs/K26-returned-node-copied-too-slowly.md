# K26: at the target load, acknowledgements wait for seconds after a killed node returns

**Found by** a model running `oncall.yaml`.

**One cause.** While changes were delayed, a node copied state from each peer at 0.3 of what devices write. With two peers it fell ever further behind.
It also measured the writes by the last quarter second's proposals, and a node that lags is sent none. A trace showed it counting 0 to 7 MB/s of about 20 for its first 15 s, and copying next to nothing.
The pause of a second node then found it still behind.

**The fix.** State is copied at twice the writes at least, shared among the peers that it is being copied from. The measure of the writes falls slowly.

**Tests.** `PaceTest.stateIsCopiedAsFastFromFewerPeers` and `aSecondInWhichItIsSentNoProposalsDoesNotStopTheCopying`. The test that held the rate to 1.2 times the writes now holds it to exactly twice.

**Cost.** Catching up takes more from a saturated cluster while it lasts.

**Still open.** [In three runs](../runs/oncall-26068ea.md), the worst 5 s after the return had a p99 of 5 to 11 s, and in one the wait was still climbing at the end. That is no clear gain on 1c5b57d.
Waits of 6 and 9 s also came while the node was dead, so there is another cause, which was not found.
