# L01: `flush` was true after records were dropped

**Found by** a model reviewing release 0.1.0.

**How it showed.** 1 of 1,001 records was saved, `flush` was true and `droppedRecords` was 0. It happened after the agent had failed or closed, and under `DROP` before the drops were restated.
After a refused leftover spool `flush` was false for ever, and that spool's 100 sound records were deleted. `close` on an interrupted thread saved 122 of 20,000.

**Cause.** `flush` asked the streams that were there now whether they had failed. A stream that was stopped had not "failed", one that was replaced was gone, and a leftover stayed for ever.
Restating had three rounds, however much there was. A superseded batch was dropped whole.

**Fix.** Every way to drop an entry now goes through `Outbox.end` or `giveUp`, which count it. `Losses` makes each loss fail a flush, and `Flush` goes on until all is restated. After the agent has stopped,
`flush` is true only if `close` saved everything. `close` waits uninterruptibly, and spools the changes that were still to restate. A superseded stream sends the entries before the one that the recorders
name ([L14](L14-record-after-successor.md)), and a stream that fails no longer empties its device's other two.

**Test.** `LedgerTest`.

**Cost.** One thread-local read for each change; not measured. `flush` is false in more cases, which docs/agent.md lists.

## For how long a loss fails `flush`

| Option | Verdict |
|---|---|
| Only a flush that spans it | What 0.1.0 did for lost disks. It is the bug |
| For ever | The guide tells a program to restate once `flush` is true again, and a refused leftover would fail it for good |
| Once | One thread's flush hides it from the thread whose record it was, as with `fsync` before Linux 4.13 |
| Once for every thread | A program that flushes on a new thread each time would never succeed |
| **Once for each thread that had recorded or flushed, and for the first flush of all** | Chosen |

A device that is refused for good fails every flush until it is abandoned. A caller that abandons a device and opens it again has thrown the rest away knowingly, as a crash would, so that fails none.
