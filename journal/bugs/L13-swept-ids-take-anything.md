# L13: records under swept ids were acknowledged, and stored nowhere

**Found by** a model reviewing release 0.1.0.

**How it showed.** A writer counted from 1 again in an old incarnation. Its five records of today were acknowledged, and none could be read.

**Cause.** `Acceptor` took a stub, or an expired block, as equal to anything.

**Fix.** A stub has the time of its run's last record, and expired blocks lie before the stream's floor. An entry that is dated later cannot be the one that went, and is refused as other content.
An earlier one is acknowledged, so a resend stays harmless, and it reads as `expired`.

**Test.** `RefusalTest#aSweptIdTakesNoRecordThatIsLaterThanWhatWasSwept`, and `ExpiredResendTest` for blocks.

**Cost.** None.
