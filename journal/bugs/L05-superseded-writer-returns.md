# L05: a superseded writer took its name back

**Found by** a model reviewing release 0.1.0.

**How it showed.** A program that called `agent.device(name)` for each record, as the example does, was never told of a takeover. It stopped the new writer, and `flush` was true with a record lost.

**Cause.** `Agent.open` claimed a new incarnation for any name whose device had stopped.

**Fix.** A name stays with its device until the caller abandons it (`Openings`). Until then `device(name)` returns the stopped device, whose calls throw the reason, and `flush` is false. That holds for a device that was refused as invalid too.

**Test.** `LedgerTest#aSupersededWriterTakesItsNameBackOnlyByAbandoningItsDevice`.

**Cost.** A program that means to take a name back must call `abandon()` first.

Throwing from `device(name)` was the other option. A program that keeps no `Device` would then have had nothing to abandon.
