# L47: after two lost disks, a progress line vouches for the lost records

**Found by** a model reviewing release 0.1.0, by reading. **Still open.**

**How it shows.** Two nodes acknowledge a JSON writer's record while the third is down, and both lose their disks. The writer's next progress line is acknowledged, and the device then reads as complete without that record. The writer's next record is refused as a hole. Agents are safe, since their marks name the last seq.

**Cause.** A progress line names no seq, and follows whatever the cluster holds.

**Test.** `LostDisksTest.aProgressLineDoesNotVouchForIt` is expected to fail.

**No fix was built.** These were considered:

| Way | What stands against it |
|---|---|
| Every progress line names its seq | Ends the kind, but refuses every writer that follows the docs of 0.1.0 |
| Treat the shard as [restored](L26-restore-reuses-ids.md) | The likeliest way. Two emptied nodes must first agree that they were empty together, and each stream's length then must be stored and follow the shard through moves |
