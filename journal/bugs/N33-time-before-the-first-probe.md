# N33: the time before the first probe counted as probed

**Found by** a model fixing N24.

**How it showed.** The probes began 20 s into a window, and the answer was a complete `no_fault` for all of it.

**Cause.** Seconds without a probe were looked for only after the probes began. The time before a kernel's first listing was passed over in the same way.

**Fix.** Both count from the window's start. The answer names the stretch, and says to ask about the time after it. A fault that goes on needs probes only from when it began.

**Tests.** `BlindSpotsTest.probesDoNotSpeakForTimeBeforeTheFirstWasSent` and `norDoesAListingOfTheKernelSpeakForTimeBeforeItBegan`.

**Cost.** For 15 minutes after the probes or `adapter kernel` first start, a healthy pair is `unknown` unless `--since` is given. A fault that ended before they
started is named, but incomplete.

**Not taken.** Moving the default window's start to the first probe would keep such answers complete. But someone who starts probes because of an outage would then be told "No fault seen".

**Tests that relied on it.** The labs now wait for a complete `no_fault` since the probes began, and for no loss in the whole default window (`Lab.awaitNoFault`). They still ask about their faults with the default
window. The real cases and `BlindSpotsTest` begin their windows with the probes.
