# C720: a busy device's wait climbed without end once rounds were slower

**Found by** a model testing overload.

**How it showed.** With replies 0.2 s late, a device at 5 MB/s sent exactly 2.5 MiB/s.

**Cause.** A stream has one batch in flight, and that was at most 512 KiB.

**Fix.** A batch of changes grows with the link's round trip, to carry 16 MB/s, up to three quarters of the window: 3 MiB. Several batches in flight would have changed the order that replicas rely on.

**Test.** `LongerWayTest.aBusyDeviceKeepsUp`.

**Cost.** Larger frames on slow rounds. One stream still has a ceiling, six times as high: 15 MB/s at 0.2 s.
