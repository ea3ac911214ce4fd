# K19: off Linux, a silent router is taken for unchanged

**Found by** a model reading the manual's caveats.

**How it showed.** By reading: such an adapter vouched for a dead router until the keep-alives ended the connection.

**Cause.** `Drain.silence` was zero where the kernel does not give it.

**Fix.** It is now the time since the last byte, up to the 5 s by which unanswered keep-alives have ended the connection.

**Test.** `DrainTest`. It was not run on another system.

**Cost.** There, a quiet BMP or FPM feed is 5 s behind, and shows as lagging.
