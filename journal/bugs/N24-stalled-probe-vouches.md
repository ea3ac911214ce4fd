# A stalled probe vouched for time in which it sent nothing

**Found by** a model testing the clients and adapters.

**How it showed.** An outage of 10 s during a pause of the sender was a complete `no_fault`.

**Cause.** Only the window's last seconds had to show arrivals.

**Fix.** Two or more seconds without a probe, anywhere after the probes began, make the answer incomplete, and it names them.

**Tests.** `BlindSpotsTest.probesDoNotSpeakForTimeInWhichNoneWasSent`.

**Cost.** After such a stall, a healthy pair is incomplete until the window has moved past it.
