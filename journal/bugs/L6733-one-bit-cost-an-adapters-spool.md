# L6733: one flipped bit cost an adapter most of its spool

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** 36,000 of 40,000 changes were lost, where one run of 4 KiB should have been.

**Cause.** Damage restarts a device. The adapter's listener then abandoned it, with the earlier incarnation that was still being sent.

**Fix.** The listener ends the device, and its streams are still sent. An abandoned stream that is partly spooled is sent too.

**Test.** `SpoolKeepingTest.whatAnAbandonedDeviceHadSpooledIsStillSent`.

**Cost.** `abandon()` no longer discards what follows spooled records.
