# L03: one passing error stopped every device

**Found by** a model reviewing release 0.1.0.

**How it showed.** A second without a free file descriptor, or without credential.pem, during a reconnect stopped all devices of the process for good. Nothing went to the spool. A listener that threw did the same.

**Cause.** Whatever one of the agent's three threads met ended the agent, and `GrpcTransport.connect` reads files.

**Fix.** `GuardedTransport` turns whatever a connection throws into its closing, which is retried. A map that cannot be used, or a stream that cannot be read, waits. What `Device.tend` throws stops that device alone, and its
entries are still sent. Listeners are guarded ([spool-damage.md](../decisions/spool-damage.md#callbacks)), and so is the logger, which opens files on first use. For anything else the agent still stops, but spills to the spool first.

**Test.** `LedgerTest#aConnectionThatThrowsIsMadeAgain`, `#anAgentThatFailsSpillsWhatItHolds` and `CallbackTest`.

**Cost.** None known.

Carrying on after any error in a lane was considered. A stream that had left one queue and not reached the next would then wait for ever, in silence.
