# The code disagreed with FRR and sFlow

**Found by** a model reviewing release 0.1.0.

**How it showed.** FRR refused the documented BMP line. A prepended AS path ended a BMP feed for good. Samples on a `select` group counted as dropped.

**Cause.** FRR needs a retry interval, and before 10.7 writes two-byte AS numbers without the flag. Open vSwitch gives the reason "unknown" for
packets that go on to a group.

**Fix.** The manual has the line that FRR takes, and a silent feed is logged. Two-byte paths are read. That reason is no drop, and real drop
notifications are read.

**Tests.** `StuckAdapterTest.theDocumentedBmpLineIsAccepted`, `FeedsTest.twoByteAsNumbersAreReadThoughTheirFlagIsMissing`, `SflowTest`, and real case
28.

**Cost.** sFlow no longer shows what Open vSwitch dropped.
