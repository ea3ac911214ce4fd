# C50: a refill copies a stub for every record that was ever swept

**Found by** a model testing the refill of nodes. **Still open, and not yet attempted.**

**How it showed.** One key was rewritten 200,000 times, and sweeps left three versions. An emptied node took 275 MB and 34 s to refill, against 8 MB and 6 s with nothing swept, on a busy machine. Nothing was lost.

**Cause.** `StreamView.readSuffix` sends a stub for each swept record, and each carries the list of what sweeps forgot, about 600 bytes. Why the wire shows twice that is not known. Moves of shards and backups probably share it.

**Fix.** None yet. `StoredStream.append` already completes a run from its first stub, so a copy could leave out the others.

**Test.** `checks/known-bugs/C50-refill-copies-every-swept-record.py`, which is expected to fail.

**Cost.** None yet.
