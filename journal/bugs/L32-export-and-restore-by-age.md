# A swept export could not be recorded, and a restore dropped packets by device

**Found by** a model testing the operator's tools.

**How it showed.** Once one record of a device had been swept, `record` refused its export: "seq has a hole". Over the packet budget, `restore`
dropped recent packets of the first devices and kept old ones of the last.

**Cause.** JSON Lines had no way to say that an id has expired. And a store drops packets in the order of writing, which was device by device.

**Fix.** `export` prints an `expired` line for each run, and the progress lines. `record` stores marked gaps in those places, which read as `expired`.
Real stubs were not used: they confirm themselves and replace the stream's hash, which only a peer may do. The HTTP API gives such lines only on
request, since programs take every line with another `op` than `progress` for a record. `PacketsByAge` writes packets in slices of time across
devices.

**Tests.** `LoneNodeTest.aSweptDevicesExportIsRecordedAgainAndSaysWhatHadExpired`, and `PacketsByAgeTest`.

**Cost.** A new kind of line. A restore reads packets at least twice (not measured). The copy does not know what the sweeps forgot, so it is as
careful as with what 0.1.0 swept.
