# C50: a refill copied a stub for every record that was ever swept

**Found by** a model testing the refill of nodes.

**How it showed.** One key was rewritten 200,000 times, and sweeps left three versions. An emptied node took 275 MB and 34 s to refill, against 8 MB and 6 s with nothing swept, on a busy machine. Nothing was lost.

**Cause.** A copy had a stub for each swept record, and each carries the list of what sweeps forgot, about 600 bytes. Both ends also parsed every one, the receiver twice.

**Fix.** A stub that is like the one before it travels as an empty entry (`Repeats`), if the asker says that it takes them. Moves use the same fetch. A store parses only the first of a run as it reads, appends or seals, which backups and restores share. Their pages were compressed already.

The finder's script, one run each, at a load average of about 150 on 32 cores:

| | Bytes on the wire for each record | In all | Until `/ready`, with the node's start |
|---|--:|--:|--:|
| Before | 1,470 | 294 MB | 82 s |
| After | 15 | 3 MB | 16 s |
| Nothing swept | 45 | 9 MB | 12 s |

Leaving the repeats out altogether would save two bytes each, and change how every copy is numbered. A fetch still expands to at most 4 MiB, since the receiver writes each stub to its tail and journal.

**What stays.** A swept record now takes about as long to copy as a kept one, and not nothing. A stream has a row for every seq, so stubs [never expire](../../docs/storage.md#retention), and a refill still grows with all that a running incarnation has written. Ending that takes extents and index runs that span a run of stubs, in a new store version.

**Test.** `SweptCopiesTest.aRefillCopiesLittleForRecordsThatWereSwept`, which failed before.

**Cost.** One field in `Wanted`. Nodes of 0.1.0 send and get whole stubs.
