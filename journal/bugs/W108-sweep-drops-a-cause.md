# W108: after a sweep the same question was still complete, and had lost a cause

**Found by** a model checking the promises.

**How it showed.** Two prefixes were denied in turn, and both lines were named. Once the window's start had expired at one switch, the complete answer named the second alone.

**Cause.** Headers whose fate was unknown counted as still lost, so the first deny passed for loss that was there all through the window.

**Fix.** If the walk back passes through expired time before it finds an older loss, nothing is set apart, and the answer lacks that time.
Counting only the window, or only the walk's last moment, missed [W111](W111-exported-copy-halves-an-outage.md).

**Tests.** `SpellsTest.expiredHistoryDoesNotShowThatALossWasThereAlready`, seen to fail without the fix.

**Cost.** Beside a real standing loss too, a window that begins in expired history is incomplete, as is one about a second fault that is itself older than what is kept.
