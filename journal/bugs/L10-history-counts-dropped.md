# L10: loading history under `BLOCK` dropped counts

**Found by** a model reviewing release 0.1.0.

**How it showed.** 2,236 of 3,600 s of counts lay in gaps, where docs/agent.md says that they wait.

**Cause.** Only `addCounts` and `ended` waited for room. `sent`, `transit` and `count` did not, and a sealed block was dropped once memory was full.

**Fix.** Every call for counts or packets passes `BlockStream.admit` first, and a writer that waits never drops a block. A wait that is interrupted with memory full throws, as a change does.

**Test.** `LedgerTest#countsOfHistoryWaitForRoom`.

**Cost.** Memory can pass its limit by the blocks that are sealed between two calls.
